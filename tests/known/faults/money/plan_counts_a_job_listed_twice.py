"""Two of `sacct`'s exports, joined under one header, make some jobs run for ever in a plan.

A job that was running at the first export has no end there, and has its end in the second, with the
same id and start. The control keeps only the second row of each such job.
"""

import rig

CUT = "2026-12-14T20:00:00"


def text(jobs):
    rows = (f"{x['id']}|{x['qos']}|{x['start']}|{x['end']}|{x['nodes']}" for x in jobs)
    return "\n".join(["JobID|QOS|Start|End|NodeList", *rows])


def main():
    jobs = list(rig.past_jobs())
    first = [x if x["end"] <= CUT else x | {"end": "Unknown"} for x in jobs if x["start"] < CUT]
    if rig.CONTROL:
        first = [x for x in first if x["end"] != "Unknown"]
    second = [x for x in jobs if x["end"] > CUT]
    right, got = (rig.plan(text(x), "--from", CUT) for x in (jobs, first + second))
    return (
        [f"{got} from the joined file, and {right} from one export"] if got and got != right else []
    )


rig.run(main)
