"""What a file says of whether its times are the starts or the ends of its intervals."""

import re

from wattlease.config.meterfile.sheet import MeterSheet

START_WORDS = {"start", "starting", "begin", "beginning", "from", "von", "beginn", "fra", "début"}
END_WORDS = {"end", "ending", "to", "until", "bis", "ende", "til", "fin"}


def noted_edges(sheet: MeterSheet) -> set[str]:
    """`start` or `end`, for each note such as "hour ending"."""
    notes = " ".join(cell for _, cells in sheet.notes for cell in cells).lower()
    noted = re.findall(r"(?:interval|hour)s?[ -](beginning|starting|ending)", notes)
    return {"end" if word == "ending" else "start" for word in noted}
