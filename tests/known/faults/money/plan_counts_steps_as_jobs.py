"""`plan` counts a job's steps as jobs, and so states far more firm power than there was.

It happens if the servers' column is headed `servers`, or if `sacct`'s fixed width has cut the id of
an array task's step before its point. The control leaves the steps' rows out.
"""

import rig

WIDTHS = 12, 10, 19, 19, 15  # sacct's defaults
STEPS = () if rig.CONTROL else (".batch", ".extern", ".0")


def rows(steps, prefix="", servers=None):
    for job in rig.past_jobs():
        for step in ("", *steps):
            qos = "" if step else job["qos"]
            yield (
                f"{prefix}{job['id']}{step}",
                qos,
                job["start"],
                job["end"],
                servers or job["nodes"],
            )


def barred(last, lines):
    return "\n".join(map("|".join, [("JobID", "QOS", "Start", "End", last), *lines]))


def fixed(lines):
    def line(cells):
        pairs = zip(cells, WIDTHS, strict=True)
        return "".join((x[: n - 1] + "+" if len(x) > n else x.rjust(n)) + " " for x, n in pairs)

    header = ("JobID", "QOS", "Start", "End", "NodeList"), ["-" * n for n in WIDTHS]
    return "\n".join(map(line, [*header, *lines]))


def main():
    forms = {
        "NodeList": lambda steps: barred("NodeList", rows(steps)),
        "servers, by name": lambda steps: barred("servers", rows(steps)),
        "servers, counted": lambda steps: barred("servers", rows(steps, servers="2")),
        "fixed width, array tasks": lambda steps: fixed(rows(steps, prefix="31000000_")),
    }
    faults = []
    for name, write in forms.items():
        right, got = rig.plan(write(())), rig.plan(write(STEPS))
        if got and got != right:
            faults.append(f"{name}: {got} with the steps' rows, and {right} without")
    return faults


rig.run(main)
