"""`2027-01-09 14:00-15:00` is a listed form, but its end is taken for an offset from UTC.

Each message names a key, and the file is still refused with both keys set. The control puts spaces
around the hyphen.
"""

import rig


def main():
    dash = " - " if rig.CONTROL else "-"
    forms = {
        "Period,kW": lambda start, end, kw: f"{start:%Y-%m-%d %H:%M}{dash}{end:%H:%M},{kw}",
        "Date,Period,kW": lambda start, end, kw: (
            f"{start:%Y-%m-%d,%I:%M %p}{dash}{end:%I:%M %p},{kw}"
        ),
    }
    faults = []
    with rig.Cluster() as cluster:
        hour = cluster.order_for_the_last_hour()
        for header, row in forms.items():
            text = rig.sheet(header, row, rig.load_kw(hour))
            got = cluster.settle(hour, text, meter='stamp = "start"\ntime_zone = "UTC"')
            if not got or got["due"] != 1000:
                faults.append(f"rows like {text.splitlines()[1]!r} cannot be settled")
    return faults


rig.run(main)
