"""The adapter with no broker, on a calendar that the test moves."""

import asyncio
import json
import math
import shutil
from uuid import uuid4

import pytest
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.adapters.dsx.bus import (
    ALERTS,
    COMMANDS,
    STATUSES,
    TRACE_ID,
    Sender,
    encoded,
    stamp,
    target,
)
from tests.adapters.limit_fakes import DEADLINE_S, FLOOR_MW, LimitCluster, Lines, site_with
from tests.api.fakes import STATUS
from wattlease.adapters.common.limit_link import LimitLink
from wattlease.adapters.dsx.adapter import DsxAdapter
from wattlease.adapters.dsx.settings import read
from wattlease.adapters.dsx.signing import FlexKeys
from wattlease.adapters.dsx.state_file import NAME
from wattlease.adapters.dsx.timeline import REMEMBERED, FeedTimeline, LoadTarget, TargetOrigin
from wattlease.api.errors import ApiError

T = 1_800_000_000


class Agent:
    """It is its own broker."""

    is_connected = is_caught_up = answers = True

    def __init__(self, folder):
        self.now_s, self.state = T, folder / "state"
        self.sender, self.lines = Sender(folder), Lines()
        self.sender.settings["feeds"]["east"] = "hall"
        self.publish, self.command = self.sender.hear, self.sender.command
        self.cluster = LimitCluster(lambda: self.now_s)
        self.restart()

    def restart(self):
        site, log = site_with(dsx=self.sender.settings), self.lines.log
        table, calendar = read(site), self.cluster.calendar
        self.link = LimitLink(site, table.feeds.values(), self.cluster, log, calendar)
        keys = FlexKeys(table, self.sender.folder)
        self.adapter = DsxAdapter(table, keys, self.state, self, self.link, log, calendar)

    def has_answered_since(self, *_):
        return self.answers

    def gets(self, payload):
        self.adapter.receive(COMMANDS, payload)
        return self.at(self.now_s + 1)

    def sets(self, *targets, **more):
        return self.gets(self.command(*targets, at_s=self.now_s, **more))

    def at(self, now_s):
        """Returns the limit that the cluster then has."""

        async def work():
            await self.link.poll()
            for tag in ("main", "east"):
                await self.adapter.dispatch(tag)

        self.now_s = now_s
        asyncio.run(work())
        self.adapter.report()
        return self.cluster.limit_mw()


@pytest.fixture
def agent(tmp_path):
    return Agent(tmp_path)


def test_each_unit_gives_its_limit_and_null_lifts_it(agent):
    assert agent.at(T) is None and agent.cluster.taken == []
    assert agent.sets(target(30)) == 30
    assert agent.sets(target(25_500, unit="kilowatt")) == 25.5
    assert agent.sets(target(27e6, unit="watt")) == 27
    assert agent.sets(target(None)) is None


def test_a_target_goes_to_the_feeds_that_it_names_or_to_all(agent):
    assert agent.sets(target(25, feeds=["east", "elsewhere"])) is None
    assert agent.sets(target(22, feeds=["elsewhere"])) is None
    assert agent.cluster.limit_mw("hall") == 25 and agent.lines.of("message_ignored")
    assert agent.sets(target(30, feeds=[])) == agent.cluster.limit_mw("hall") == 30


def test_a_target_under_the_floor_is_ordered_and_only_the_floor_is_promised(agent):
    assert agent.sets(target(5)) == 5
    assert agent.lines.of("limit_accepted")[0]["firm_mw"] == FLOOR_MW
    assert agent.sender.feed()["metadata"]["power_minimum"]["value"] == FLOOR_MW
    assert not agent.sender.feed()["compliant"]


def test_an_interval_is_met_from_its_start_to_its_end_through_restarts(agent):
    agent.sets(target(30))
    agent.sets(target(22, T + 100, T + 200), target(35, T + 200, T + 300))
    for after_s, limit_mw in [(95, 30), (96.5, 22), (199, 22), (200, 35), (295, 35), (296, 30)]:
        agent.restart()
        assert agent.at(T + after_s) == limit_mw
        if limit_mw == 22:
            assert agent.cluster.sent_at.timestamp() == T + 100 - DEADLINE_S


def unsigned(algorithm):
    parts = {"alg": algorithm}, {"targets": [target(40)]}
    return ".".join(encoded(json.dumps(part).encode()) for part in parts) + "."


BAD = {
    "malformed": lambda _: b"\xff{",
    "nested too deeply": lambda _: b'{"data": {"a":' + b"[" * 200_000,
    "the most is": lambda its: its.command(target(40), subject="x" * 300_000),
    "$.type": lambda its: its.command(target(40), type="grid.loadtarget.set.v2"),
    "$.time": lambda its: its.command(target(40), time="2027-01-15T08:00:00"),
    "check both clocks": lambda its: its.command(target(40), at_s=T + 3600),
    "its topic": lambda its: its.command(target(40), source="//grid/v1/isv/other"),
    "is not signed": lambda its: its.command(data={"targets": [target(40)]}),
    "not signed by": lambda its: its.command(data=unsigned("none")),
    "not signed by a": lambda its: its.command(data=unsigned(["ES256"])),
    "not signed by a key": lambda its: its.command(
        data=its.signed({"targets": [target(40)]}, ec.generate_private_key(ec.SECP256R1()))
    ),
    "$.targets": lambda its: its.command(),
    "load_constraint`": lambda its: its.command({"interval": {}}),
    "[1].load_constraint.value": lambda its: its.command(target(40), target(0)),
    "load_constraint.unit": lambda its: its.command(target(40, unit="MW")),
    "check its unit": lambda its: its.command(target(40e6), at_s=T),
    "not after its start": lambda its: its.command(target(40), target(9, T + 9, T + 8), at_s=T),
    "more than 500": lambda its: its.command(
        *(target(40, T + 2 * n, T + 2 * n + 1) for n in range(300)), at_s=T
    ),
}


@pytest.mark.parametrize("cause", BAD)
def test_a_bad_message_is_refused_whole_with_its_cause(agent, cause):
    agent.sets(target(35))
    kept = (agent.state / NAME).read_bytes()
    agent.gets(BAD[cause](agent.sender))
    assert cause in agent.lines.of("message_refused")[0]["why"]
    assert agent.cluster.taken == [35] and (agent.state / NAME).read_bytes() == kept


def test_a_sender_may_have_several_keys_of_either_kind(agent):
    key = rsa.generate_private_key(65537, 2048)
    pem = key.public_key().public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo)
    (agent.sender.folder / "next.pem").write_bytes(b"\xef\xbb\xbf" + pem.replace(b"\n", b"\r\n"))
    agent.sender.settings["senders"]["acme"] = ["acme.pem", "next.pem"]
    agent.restart()
    assert agent.sets(target(30)) == 30
    assert agent.sets(data=agent.sender.signed({"targets": [target(25)]}, key)) == 25


@pytest.mark.parametrize("disk", ["kept", "lost", "damaged", "old"])
@pytest.mark.parametrize("newest_again", [False, True])
def test_no_late_or_repeated_message_brings_an_older_limit_back(agent, disk, newest_again):
    first = agent.command(target(40), target(45, T + 100, T + 200), at_s=T)
    late = agent.command(target(50), at_s=T + 0.5)
    agent.gets(first)
    old = (agent.state / NAME).read_bytes()
    agent.gets(newest := agent.command(target(25), at_s=T + 1))
    if disk == "lost":
        shutil.rmtree(agent.state)
    elif disk != "kept":
        (agent.state / NAME).write_bytes(old if disk == "old" else old[:-9])
    agent.restart()
    for payload in (first, late, newest if newest_again else late, first):
        agent.gets(payload)
    agent.at(T + 150)
    assert agent.cluster.taken == [40, 25]
    assert agent.sets(target(22, T + 300, T + 400)) == 25
    assert [agent.at(T + 300), agent.at(T + 400)] == [22, 25]


def test_of_two_messages_with_one_time_the_second_wins_even_if_the_first_comes_again(agent):
    first, second = (agent.command(target(mw), at_s=T) for mw in (40, 25))
    assert [agent.gets(each) for each in (first, second, first)] == [40, 25, 25]


def test_a_repeat_is_known_by_its_id_though_it_has_a_new_time(agent):
    id = str(uuid4())
    agent.sets(target(40), id=id)
    assert [agent.sets(target(25)), agent.sets(target(40), id=id)] == [25, 25]


def test_a_clock_that_is_put_back_revives_no_target_and_delays_none(agent):
    agent.sets(target(25), target(40, end_s=T + 10))
    assert [agent.at(T + 30), agent.at(T + 2)] == [25, 25]
    assert agent.sets(target(22)) == 22


@pytest.mark.parametrize("by", ["hand", "default"])
def test_a_limit_from_elsewhere_outlasts_a_restart_and_stands_until_the_next_message(agent, by):
    agent.cluster.set_by_hand(33)
    assert agent.at(T) == 33
    agent.gets(retained := agent.command(target(40, end_s=T + 100), at_s=T))
    if by == "hand":
        agent.cluster.set_by_hand(25)
    else:
        latest = agent.cluster.latest
        latest["site"] = replace(latest["site"], limit_mw=25, by_default=True)
    agent.restart()
    assert agent.gets(retained) == 25
    assert agent.sets(target(40, end_s=T + 100)) == 40
    assert agent.at(T + 100) is None


def test_a_target_waits_out_the_clusters_absence_and_no_stale_status_is_sent(agent):
    agent.sets(target(40))
    agent.cluster.error = ApiError("unavailable", "no leader")
    assert agent.sets(target(25)) == 40
    statuses = len(agent.sender.heard[STATUSES])
    assert agent.sender.feed()["targets"] and agent.sender.active_mw() is None
    agent.at(T + 60)
    assert len(agent.sender.heard[STATUSES]) == statuses
    agent.restart()
    agent.cluster.error, agent.cluster.loses_answers = None, True
    assert [agent.at(T + 61), agent.at(T + 64)] == [25, 25]
    assert agent.cluster.taken == [40, 25] and agent.sender.active_mw() == 25


def test_a_target_is_obeyed_though_it_cannot_be_saved(agent):
    shutil.rmtree(agent.state)
    agent.state.write_text("not a folder")
    assert agent.sets(target(25)) == 25 and agent.lines.of("state_not_saved")


def test_status_follows_a_target_down_and_up_again_in_its_trace(agent):
    correlation = str(uuid4())
    agent.at(T)
    agent.sets(target(25, end_s=T + 9), correlationid=correlation, tracestate="a=b")
    agent.at(T + 2)
    status = agent.sender.heard[STATUSES][-1]
    assert (status["qos"], status["header"]) == (1, {"alg": "ES256", "kid": "north"})
    assert (status["correlationid"], status["tracestate"]) == (correlation, "a=b")
    assert status["traceparent"].startswith(f"00-{TRACE_ID}-") and agent.sender.feed()["in_flight"]
    assert agent.sender.feed()["targets"] == [
        {
            "active": True,
            "load_constraint": {"value": 25, "unit": "megawatt"},
            "interval": {"start_time": stamp(T), "end_time": stamp(T + 9)},
            "strategy": {"best_effort": False},
            "correlation_id": correlation,
        }
    ]
    agent.cluster.figures["power_mw"] = 24.8
    for after_s in (3, 3.5, 5, 9, 10):
        agent.at(T + after_s)
    assert [x["data"]["feeds"]["main"]["event"] for x in agent.sender.heard[STATUSES]] == [
        *("periodic", "target_set", "start_ramp_down", "end_ramp_down"),
        *("periodic", "start_ramp_up", "end_ramp_up"),
    ]


def test_a_breach_keeps_its_id_until_measured_power_resolves_it(agent):
    def alerts(**figures):
        agent.cluster.figures = figures
        before = len(heard := agent.sender.heard[ALERTS])
        agent.at(agent.now_s + 5)
        return [(x["data"]["status"], x["data"]["severity"]) for x in heard[before:]]

    agent.sets(target(40))
    assert alerts(power_mw=41) == []
    assert alerts(power_mw=42) == [("active", "warning")]
    assert alerts(power_mw=49) == [("escalated", "critical")]
    agent.restart()
    assert alerts(power_mw=41) == alerts(power_mw=39, estimated_mw=20) == []
    assert alerts(power_mw=0, leader_fault="it cannot govern") == []
    assert alerts(power_mw=39) == [("resolved", "critical")]
    sent = agent.sender.heard[ALERTS]
    assert len({x["data"]["breach"]["breach_id"] for x in sent}) == 1
    assert all(x["qos"] == 2 and x["data"]["infrastructure_actions"] == [] for x in sent)


SPANS = st.lists(st.tuples(st.integers(0, 9), st.integers(1, 9)), min_size=1, max_size=6)


@settings(deadline=None, derandomize=True, suppress_health_check=list(HealthCheck))
@given(SPANS.flatmap(lambda spans: st.permutations(list(enumerate(spans, 1)))))
def test_the_newest_message_rules_each_moment_in_any_order_of_arrival(messages):
    timeline = FeedTimeline()
    for age, (start, length) in messages:
        new = LoadTarget(start, start + length, age, TargetOrigin(uuid4(), age))
        timeline = timeline.taking([new], 0)
    for at in range(20):
        covering = [age for age, (start, length) in messages if start <= at < start + length]
        assert timeline.since(at)[0].limit_mw == max(covering, default=math.inf)


def test_what_is_kept_does_not_grow_and_a_forgotten_message_is_no_news():
    timeline, origins = FeedTimeline(), [TargetOrigin(uuid4(), at * 10**6) for at in range(1, 999)]
    for at, origin in enumerate(origins, 1):
        timeline = timeline.taking([LoadTarget(at, at + 5, 30, origin)], at).advanced(at, 4)
    assert (len(timeline.targets), len(timeline.seen)) == (2, REMEMBERED)
    assert not any(map(timeline.is_news, origins))


@pytest.mark.parametrize("when", ["early", "as the target falls due", "while it is down"])
def test_a_limit_that_is_numbered_by_the_time_cancels_no_scheduled_target(agent, when):
    agent.gets(agent.command(target(32, start_s=T + 100, end_s=T + 200), at_s=T))
    agent.cluster.take("site", 45, round((T + 2) * 1e6))
    if when == "while it is down":
        agent.restart()
    if when != "as the target falls due":
        assert agent.at(T + 3) == 45
        agent.restart()
        assert agent.at(T + 4) == 45
    assert agent.at(T + 100) == 32


def test_no_limit_rises_while_the_broker_may_hold_an_extension_but_one_may_fall(agent):
    agent.sets(target(30, end_s=T + 100), target(25, T + 200, T + 300))
    agent.restart()
    agent.is_caught_up = False
    assert agent.at(T + 101) == 30
    agent.gets(agent.command(target(30, T + 100, T + 150), at_s=T + 90))
    assert [agent.at(T + 200), agent.at(T + 301)] == [25, 25]
    assert None not in agent.cluster.taken
    agent.is_caught_up = True
    assert agent.at(T + 302) is None


def test_a_target_ends_only_once_the_broker_has_answered_since_but_a_message_needs_no_answer(agent):
    agent.sets(target(25))
    agent.answers = False
    assert agent.sets(target(30, end_s=T + 100), target(None, T + 100)) == 30
    assert agent.at(T + 101) == 30
    agent.answers = True
    assert agent.at(T + 102) is None


def test_a_target_that_has_ended_is_lifted_from_a_folder_that_never_saw_it_start(agent):
    agent.sets(target(25, T + 100, T + 200))
    old = (agent.state / NAME).read_bytes()
    assert agent.at(T + 101) == 25
    (agent.state / NAME).write_bytes(old)
    agent.restart()
    assert agent.at(T + 201) is None


def test_a_step_that_a_lower_one_overtakes_before_it_is_sent_keeps_its_own_deadline(agent):
    agent.sets(target(40))
    agent.now_s = T + 12
    for after_s, limit_mw in [(10, 30), (11, 25)]:
        agent.adapter.receive(COMMANDS, agent.command(target(limit_mw), at_s=T + after_s))
    agent.at(T + 12)
    agent.at(T + 13)
    assert agent.cluster.taken == [40, 30, 25]


@pytest.mark.parametrize("away", ["adapter", "cluster"])
def test_a_later_message_does_not_move_a_targets_deadline(agent, away):
    agent.at(T)
    agent.adapter.receive(COMMANDS, agent.command(target(25), at_s=T))
    if away == "cluster":
        agent.cluster.error = ApiError("unavailable", "no leader")
        agent.at(T + 1)
        agent.cluster.error = None
    agent.now_s = T + 2
    assert agent.sets(target(30, T + 9000, T + 9100)) == 25
    assert agent.cluster.sent_at.timestamp() == T


def test_a_scheduled_target_that_is_sent_late_is_still_due_at_its_start(agent):
    agent.sets(target(25, T + 100, T + 200))
    assert agent.at(T + 101) == 25
    assert agent.cluster.sent_at.timestamp() == T + 100 - DEADLINE_S


def test_one_message_may_hold_a_day_of_targets_for_each_feed(agent):
    day = [(T + 300 * n, T + 300 * (n + 1)) for n in range(288)]
    agent.sets(*(target(25, *span, feeds=[tag]) for span in day for tag in ("main", "east")))
    assert agent.cluster.limit_mw() == agent.cluster.limit_mw("hall") == 25


def test_every_message_of_a_burst_with_one_time_counts_and_no_repeat_does(agent):
    burst = [agent.command(target(40), at_s=T) for _ in range(REMEMBERED + 20)]
    for payload in burst:
        agent.adapter.receive(COMMANDS, payload)
    assert agent.gets(agent.command(target(25), at_s=T)) == 25
    assert agent.gets(burst[0]) == 25


def test_a_much_delayed_message_takes_what_no_newer_one_covers(agent):
    first, second = (agent.command(target(mw, T + 700, T + 800), at_s=T) for mw in (40, 22))
    for payload in (first, second):
        agent.gets(payload)
    delayed = agent.command(target(25, end_s=T + 600), at_s=T)
    for _ in range(REMEMBERED + 1):
        agent.sets(target(40, end_s=agent.now_s + 50))
    assert [agent.gets(delayed), agent.gets(first)] == [40, 40]
    assert [agent.at(T + 500), agent.at(T + 700)] == [25, 22]


def test_a_programs_limit_before_the_first_message_is_no_target(agent):
    agent.at(T)
    agent.cluster.take("site", 25, round((T + 1) * 1e6))
    assert agent.at(T + 2) == 25
    agent.restart()
    assert agent.sets(target(30, T + 9000, T + 9100)) is None


@pytest.mark.parametrize(("own_mw", "measured"), [(0, True), (5, False), (None, False)])
def test_only_a_halls_own_silent_servers_make_its_power_an_estimate(agent, own_mw, measured):
    hall = replace(STATUS.halls[0], name="hall0", power_mw=10, estimated_mw=own_mw)
    agent.cluster.figures |= {"estimated_mw": 5, "halls": [hall]}
    agent.at(T)
    assert agent.link.reading("hall").measured == measured
