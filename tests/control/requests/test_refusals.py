from tests.control.simulated import Simulated
from wattlease.model import api


def test_status_counts_the_last_hours_refusals_through_a_failover():
    site = Simulated()

    def counted():
        site.world.run_for(3)
        refusals = site.ask(api.GetStatus())["refusals"]
        return refusals and (refusals["count"], refusals["last_id"])

    assert counted() is None
    for name in ("first", "second"):
        assert site.ask(api.SubmitEvent(api.EventRequest(name, 10, 60, 6)))["result"] == "refused"
        assert counted()[1] == name
    site.leader.kill()
    assert counted() == (2, "second")
    site.world.skip(3600)
    site.world.run_for(3)
    assert counted() is None
