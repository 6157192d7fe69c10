import pytest

from tests.control.live import LiveSite
from wattlease.model import api


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="more finish than it allows for")
def test_an_accepted_drop_is_kept_although_jobs_finish_before_its_start():
    live = LiveSite()
    offer_mw = live.event("?", 10, notice_s=30, drop_mw=99).feasible_mw
    if live.event("e", 10, hold_s=10, notice_s=30, drop_mw=offer_mw).result != "accepted":
        raise RuntimeError("the offer was refused")
    live.end_jobs(12)
    live.wait(65)
    assert live.ask(api.GetEvent("e")).verdict == "kept"
