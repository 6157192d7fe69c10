"""Controllers for the long run, on real processes: changes of members, and restarts."""

import time
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from wattlease.api import ApiError, Client
from wattlease.model.api import EventRequest
from wattlease_lab.backends.local.sandbox import Sandbox, small_scenario

pytestmark = pytest.mark.full

PATIENCE_S = 60
DROP_MW = 0.02
HOLD_S = 290
"""Under five boots. For a longer event the leader may park jobs, which gives them new tokens."""


@pytest.fixture
def box(tmp_path):
    """Five controllers and a third of `small`'s servers."""
    small = small_scenario()
    scenario = replace(
        small,
        site=replace(small.site, controllers=5, halls=1),
        server_types=(
            replace(small.server_types[0], count=24),
            replace(small.server_types[1], count=8),
        ),
        jobs=(*small.jobs[:3], replace(small.jobs[4], count=8)),
    )
    with Sandbox(scenario, tmp_path) as sandbox:
        yield sandbox
        sandbox.cluster.check()


def wait_for(condition, meanwhile=lambda: None):
    give_up_at = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < give_up_at
        meanwhile()
        time.sleep(0.05)


def answers(box, name):
    """Whether this controller serves a read and, as the leader sees it, follows."""
    (address,) = (each.api for each in box.cluster.site.controllers if each.name == name)
    with Client(replace(box.cluster.profile(), controllers=(address,)), timeout_s=1) as client:
        try:
            return members(client).get(name, "silent") != "silent"
        except ApiError:
            return False


def members(client):
    return {each.name: each.role for each in client.status().controllers}


def book(box, name):
    start = datetime.now(UTC) + timedelta(days=1)
    request = EventRequest(name, deadline_s=86_400, hold_s=1, limit_mw=10, start=start)
    assert box.client.submit_event(request).result == "accepted"


def hold_down(box):
    """Starts a long event, and returns a check that the plant's true power keeps to it."""
    request = EventRequest("e", deadline_s=2, hold_s=HOLD_S, drop_mw=DROP_MW)
    event = box.client.submit_event(request)
    assert event.result == "accepted"
    time.sleep(2)

    def check():
        assert sum(box.draws_w().values()) <= event.target_mw * 1e6 * 1.03

    return check


def test_members_are_removed_and_added_while_serving(box):
    check, booked = hold_down(box), {"e"}
    addresses = {each.name: each.address for each in box.cluster.site.controllers}
    leader = box.client.status().leader
    gone = [next(name for name in addresses if name != leader), leader]
    for name in gone:
        assert name not in {each.name for each in box.client.remove_member(name)}
        box.begin_fault("wipe", name)
        book(box, f"without {name}")
        check()
    assert set(members(box.client)) == set(addresses) - set(gone)
    for name in gone:
        box.end_fault("wipe", name)
        box.client.add_member(name, addresses[name])
        wait_for(lambda name=name: answers(box, name), check)
        book(box, f"with {name}")
        booked |= {f"with {name}", f"without {name}"}
    # Only if the two new members count, and hold the log, do three of five serve.
    box.begin_fault("kill", *sorted(set(addresses) - set(gone))[:2])
    assert set(members(box.client)) == set(addresses)
    assert set(box.client.status().accepted_ids) == booked
    check()


def test_five_come_back_from_a_total_loss_with_the_leader_dead(box):
    check = hold_down(box)
    before = box.client.status()
    names = [each.name for each in before.controllers]
    box.begin_fault("kill", *names)
    back_at = time.monotonic() + 6
    wait_for(lambda: time.monotonic() > back_at, check)
    survivors = [name for name in names if name != before.leader]
    box.end_fault("kill", *survivors)
    wait_for(lambda: all(answers(box, name) for name in survivors), check)
    assert box.client.event("e").state == "holding"
    assert box.client.status().jobs == before.jobs
    book(box, "after")
    # Nor does a later restart wait for the dead one.
    box.begin_fault("kill", survivors[0])
    box.end_fault("kill", survivors[0])
    wait_for(lambda: answers(box, survivors[0]), check)
    book(box, "after a restart")


def test_a_limit_holds_through_a_rolling_restart_of_everything(box):
    check, site = hold_down(box), box.cluster.site
    tokens = {job.id: job.token for job in box.client.jobs().items}
    for node in (*site.controllers, *site.relays, *site.stores, *site.servers):
        box.begin_fault("kill", node.name)
        box.end_fault("kill", node.name)
        next_at = time.monotonic() + (0.3 if node in site.servers else 2)
        wait_for(lambda next_at=next_at: time.monotonic() > next_at, check)
        if node in site.controllers:
            wait_for(lambda node=node: answers(box, node.name), check)
    assert box.client.cancel_event("e").verdict != "missed"
    wait_for(lambda: (status := box.client.status()).steady and not status.servers.silent)
    assert {job.id: job.token for job in box.client.jobs().items} == tokens
