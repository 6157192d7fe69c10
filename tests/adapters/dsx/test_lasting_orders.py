"""What the adapter has acknowledged outlives it and its folder, and no old order passes for new."""

import base64
import json
import shutil

import pytest
from msgspec.structs import replace

from tests.adapters.dsx.bus import STATUSES, encoded, target
from tests.adapters.dsx.test_adapter import Agent, T
from wattlease.api.errors import ApiError

P256_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551


@pytest.fixture
def agent(tmp_path):
    return Agent(tmp_path)


def test_a_schedule_starts_and_ends_on_time_though_the_folder_is_lost(agent):
    agent.sets(target(30, end_s=T + 100), target(25, T + 200, T + 300))
    for after_s, limit_mw in [(50, 30), (100, None), (150, None), (197, 25), (300, None)]:
        shutil.rmtree(agent.state)
        agent.restart()
        assert agent.at(T + after_s) == limit_mw


@pytest.mark.parametrize("folder", ["kept", "lost"])
def test_a_target_that_the_leader_began_while_the_adapter_was_dead_is_ended(agent, folder):
    agent.sets(target(25, T + 200, T + 300))
    agent.now_s, latest = T + 196, agent.cluster.latest
    agent.cluster.take("site", 25, latest["site"].number)
    latest["site"] = replace(latest["site"], by_plan=True)
    if folder == "lost":
        shutil.rmtree(agent.state)
    agent.restart()
    assert agent.at(T + 400) is None


def test_a_status_acknowledges_only_what_the_log_has(agent):
    def listed_mw():
        return [each["load_constraint"]["value"] for each in agent.sender.feed()["targets"]]

    agent.sets(target(30, T + 100, T + 200))
    agent.cluster.error = ApiError("unavailable", "no leader")
    agent.sender.heard[STATUSES].clear()
    agent.sets(target(25, T + 200, T + 300))
    assert (listed_mw(), agent.sender.feed()["event"]) == ([30], "periodic")
    agent.cluster.error = None
    agent.at(T + 3)
    assert (listed_mw(), agent.sender.feed()["event"]) == ([30, 25], "target_set")


def test_a_plan_that_the_log_lacks_is_sent_as_soon_as_it_can_be(agent):
    assert agent.sets(target(30), target(25, T + 200)) == 30
    assert agent.cluster.plans["site"][1]
    agent.cluster.plans["site"] = None, ()
    agent.at(T + 5)
    assert [each.limit_mw for each in agent.cluster.plans["site"][1]] == [30, 25]


def as_new(agent, payload, mirrored=False):
    """Its signed data under a new id and time. Anyone can mirror an ES256 signature."""
    text, signature = json.loads(payload)["data"].rsplit(".", 1)
    raw = base64.urlsafe_b64decode(signature + "==")
    if mirrored:
        raw = raw[:32] + (P256_ORDER - int.from_bytes(raw[32:])).to_bytes(32)
    return agent.sets(data=f"{text}.{encoded(raw)}")


@pytest.mark.parametrize("mirrored", [False, True])
@pytest.mark.parametrize(
    ("policy", "after_mw"), [(None, [30, 22]), ("refuse", [30, 30]), ("obey", [None, 22])]
)
def test_an_old_order_under_a_new_id_and_time(agent, policy, after_mw, mirrored):
    agent.sender.settings |= {"reused_signatures": policy} if policy else {}
    old = [agent.command(target(limit_mw), at_s=T) for limit_mw in (None, 22)]
    for payload in old:
        agent.gets(payload)
    agent.sets(target(30))
    agent.restart()
    assert [as_new(agent, payload, mirrored) for payload in old] == after_mw
    assert agent.sets(target(None)) is None
