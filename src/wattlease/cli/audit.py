"""`wattlease audit`."""

from wattlease.cli import paging
from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.terminal import Format, FormatOption
from wattlease.cli.wording import moment


def command(
    count: paging.CountOption = paging.COUNT,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Show who submitted, cancelled or changed what, newest first."""
    with connect(config) as client:
        page = paging.collect(client.audit, lambda x: (x.at, x.actor, x.action, x.subject), count)
    paging.show_page(
        page,
        output,
        ("AT", "WHO", "ACTION", "SUBJECT"),
        lambda line: (moment(line.at), line.actor, line.action, line.subject),
    )
