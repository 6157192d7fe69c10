"""What status and the audit record say of members, and what may enter their log."""

import pytest
from msgspec import ValidationError

from tests.control.simulated import Simulated
from wattlease.ledger.entries import JobSubmitted
from wattlease.model import api
from wattlease.model.jobs import JobSpec


def test_a_restarted_member_is_no_follower_until_it_counts():
    site = Simulated()
    restarted, other = (each for each in site.cluster.controllers if each is not site.leader)

    def shown():
        site.world.run_for(3)
        views = site.ask(api.GetStatus())["controllers"]
        return next((x["role"], x.get("recovering")) for x in views if x["name"] == restarted.name)

    restarted.kill()
    site.cluster.network.blocked.update([(restarted.name, other.name)])
    assert shown()[0] == "silent"
    restarted.revive()
    assert shown() == ("silent", True)
    site.cluster.network.blocked.clear()
    assert shown() == ("follower", False)


@pytest.mark.parametrize("removed", ["follower", "leader"])
def test_one_request_that_removes_a_member_is_in_the_audit_record_and_a_slip_is_not(removed):
    site = Simulated()
    name = getattr(site, removed).name
    site.ask(api.RemoveMember(name))
    site.world.run_for(4)
    site.ask(api.RemoveMember("nobody"))
    lines = [x for x in site.ask(api.ListAudit())["items"] if "member" in x["action"]]
    assert [(x["actor"], x["action"], x["subject"]) for x in lines] == [
        ("operator", "member removed", name)
    ]


def test_an_entry_that_could_not_be_read_back_is_never_logged():
    site = Simulated()
    unreadable = JobSubmitted("j", JobSpec("work", servers=0))
    with pytest.raises(ValidationError):
        site.leader.core._append(unreadable, "", lambda: None)
    site.world.run_for(2)
    assert site.ask(api.GetJob("j")).code == "not_found"


def test_a_removal_calls_off_a_joining():
    site = Simulated()
    site.ask(api.AddMember("late", "late:7000"))
    assert site.leader.core.node.joining.name == "late"
    assert isinstance(site.ask(api.RemoveMember("late")), list)
    assert site.leader.core.node.joining is None
