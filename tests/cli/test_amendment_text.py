import re

from rich.console import Console

from tests.control.live import LiveSite
from wattlease.cli.event_text import render_amendment
from wattlease.model import api


def test_the_lowest_limit_that_a_refusal_states_is_the_lowest_after_the_load_has_fallen():
    live = LiveSite()
    live.event("e", 10, hold_s=600, notice_s=20, drop_mw=0.005)
    live.end_jobs(4)
    live.wait(35)
    asked, console = api.AmendEvent("e", 1, limit_mw=0.01), Console(width=200)
    with console.capture() as shown:
        console.print(render_amendment(asked, live.ask(asked)))
    stated_mw = float(re.search(r"a limit of ([\d.]+) kW", shown.get())[1]) / 1000
    assert not live.ask(api.AmendEvent("e", 1, limit_mw=0.9 * stated_mw)).accepted
    assert live.ask(api.AmendEvent("e", 1, limit_mw=stated_mw)).accepted
