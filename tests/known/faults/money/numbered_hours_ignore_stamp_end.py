"""Hours numbered 0 to 23 are taken as starts, though the contract or the file says they are ends.

The control writes the same hours as 00:00 to 23:00.
"""

import rig


def main():
    def row(_, end, kw):
        return (
            f"{end:%Y-%m-%d},{end:%H:%M},{kw}" if rig.CONTROL else f"{end:%Y-%m-%d},{end.hour},{kw}"
        )

    with rig.Cluster() as cluster:
        hour = cluster.order_for_the_last_hour()
        text = rig.sheet("Date,Hour,kWh", row, rig.load_kw(hour))
        forms = [
            ('stamp = "end"', text, 'stamp = "end"'),
            ("a note above the header", f"Readings are hour ending\n{text}", ""),
        ]
        return rig.misread(cluster, hour, forms)


rig.run(main)
