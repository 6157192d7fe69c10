"""For commands whose change is in the log before the servers have taken it up."""

import time
from collections.abc import Callable
from typing import TYPE_CHECKING

from wattlease.cli.terminal import Exit, fail, plain

if TYPE_CHECKING:
    from wattlease.client.blocking import Client
    from wattlease.model.views import Status

CHANGE_S = 60.0
"""A change waits while load is being shed for an event."""
ANSWER_S = 30.0
"""Servers that have not answered in this time are silent."""
LOOK_S = 0.5
AGAIN = "The change may have been made. To run this again is safe."


def await_status(
    client: "Client",
    done: "Callable[[Status], bool]",
    line: "Callable[[Status], str]",
    patience_s: "Callable[[Status], float]" = lambda _: ANSWER_S,
) -> None:
    """The change is in the log already, so to interrupt this undoes nothing."""
    began = time.monotonic()
    while not done(status := client.status()):
        if time.monotonic() > began + patience_s(status):
            fail(f"it is in the log, but not yet complete. {line(status)}", Exit.FAILED)
        time.sleep(LOOK_S)
    print(plain(line(status)))
