"""An event's timeline as text."""

from typing import TYPE_CHECKING

from wattlease.cli.terminal import stack, styled, table

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.timeline import Timeline


def render_timeline(timeline: "Timeline") -> "RenderableType":
    from wattlease.model.timeline_words import told

    words = told(timeline)
    tables = (
        (("STEP", "AFTER THE REQUEST", ""), words.steps),
        (("THE ANSWER WAITED FOR", "TIME"), words.waits),
        (("LAST TO CONFIRM", "HALL", "RELAY", "AFTER ITS ORDER"), words.last),
    )
    parts = (part for headings, rows in tables if rows for part in ("", table(headings, rows)))
    return stack(styled(words.summary, "bold"), *parts)
