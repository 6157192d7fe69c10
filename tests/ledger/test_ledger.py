from datetime import UTC, datetime, timedelta
from itertools import pairwise
from random import Random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from wattlease.ledger import entries as e
from wattlease.ledger.event_book import KEPT_TRACES
from wattlease.ledger.memory import LoggedCatchUp
from wattlease.ledger.points import points_of
from wattlease.ledger.records import FORMAT, EventRecord, Point, State
from wattlease.ledger.restoring import doubt_servers
from wattlease.ledger.state import Ledger, decode, encode
from wattlease.model.api import EventRequest
from wattlease.model.failures import Blame
from wattlease.model.jobs import JobSpec, Manifest, Shard

NOON = datetime(2027, 1, 1, 12, tzinfo=UTC)


def apply(ledger, *changes, at=NOON, format=FORMAT):
    for change in changes:
        ledger.apply(encode(e.Record(format, at, "operator", change)))
    return ledger


def checkpoint(number, token, held=False, job=1):
    manifest = Manifest(number, token, float(number), (Shard(1, b"d", ("a", "b")),))
    return e.JobCheckpointed(job, manifest, held)


def running():
    submitted = e.JobSubmitted("job", JobSpec("training"))
    return apply(Ledger(State()), submitted, e.JobPlaced(1, 0, ("s1",), (1,)))


def accepted(name="e", target_w=100.0, start=NOON):
    request = EventRequest(name, deadline_s=10, hold_s=20, drop_mw=1)
    return e.EventAnswered(EventRecord(request, start, 200.0, "grid", target_w))


def test_a_move_stops_only_at_a_held_checkpoint_and_restarts_under_a_new_token():
    ledger = apply(running(), e.JobLeaving(1, 1, "moved"), checkpoint(5, 1))
    job = ledger.state.jobs[1]
    assert job.state == "leaving"
    apply(ledger, checkpoint(6, 1, held=True), e.JobPlaced(1, 1, ("s2",), (1,)))
    assert (job.state, job.token) == ("stopping", 1)
    apply(ledger, e.JobStopped(1, 1), e.JobPlaced(1, 1, ("s2",), (1,)), checkpoint(7, 1))
    assert (job.state, job.token, job.checkpoint.number) == ("running", 2, 6)


def test_entries_of_format_2_still_give_up_a_job_at_its_third_failure():
    ledger = apply(running(), checkpoint(1, 1))
    for token in (1, 2, 3):
        assert ledger.state.jobs[1].state == "running"
        apply(ledger, e.JobStopping(1, token, "crashed", "queued", failed=True), format=2)
        apply(ledger, e.JobStopped(1, token), e.JobPlaced(1, token, ("s1",), (1,)), format=2)
    assert (ledger.state.jobs[1].state, ledger.state.jobs[1].checkpoint) == ("failed", None)


def failed_for_good():
    stopping = e.JobStopping(1, 1, "crashed", "failed", failed=True)
    return apply(running(), checkpoint(5, 1), stopping, e.JobStopped(1, 1))


def test_a_failed_job_keeps_its_checkpoint_and_is_not_forgotten_meanwhile():
    ledger = Ledger(decode(encode(failed_for_good().state)))
    job = ledger.state.jobs[1]
    assert (job.state, job.kept_until) == ("failed", NOON + timedelta(days=30))
    assert not ledger.state.finished_jobs
    apply(ledger, e.JobRestarted(1, 1), e.CheckpointExpired(1, 1))
    assert (job.state, job.checkpoint.number, job.kept_until) == ("queued", 5, None)


@pytest.mark.parametrize(
    ("change", "state"), [(e.JobCancelled(1), "cancelled"), (e.CheckpointExpired(1, 1), "failed")]
)
def test_a_failed_job_gives_up_its_checkpoint_once(change, state):
    ledger = apply(failed_for_good(), change, change, e.JobRestarted(1, 1))
    assert (ledger.state.jobs[1].state, ledger.state.jobs[1].checkpoint) == (state, None)
    assert (ledger.state.finished_jobs, ledger.spec_bytes) == ([1], 0)


def test_the_leaders_blame_never_undoes_an_operators_drain():
    blame = Blame("it failed", NOON)
    ledger = apply(running(), e.ServiceChanged("s2", "faulty", blame))
    assert ledger.state.blames == {"s2": blame}
    apply(ledger, e.ServiceChanged("s2", "drained"), e.ServiceChanged("s2", None, blame))
    assert (ledger.state.service, ledger.state.blames) == ({"s2": "drained"}, {})


jobs, tokens = st.integers(1, 2), st.integers(0, 4)
servers = st.sampled_from([("s1",), ("s2",)])
changes = st.one_of(
    st.builds(e.JobPlaced, jobs, tokens, servers, st.just((1,))),
    st.builds(e.JobLeaving, jobs, tokens, st.sampled_from(["moved", "parked"]), st.none()),
    st.builds(e.JobStaying, jobs, tokens),
    st.builds(checkpoint, st.integers(1, 9), tokens, st.booleans(), jobs),
    st.builds(e.JobStopping, jobs, tokens, st.just("crashed"), st.just("queued")),
    st.builds(e.JobStopped, jobs, tokens),
    st.builds(e.SleepChanged, servers.map(list), st.sampled_from(["stopping", None])),
)


@settings(derandomize=True, max_examples=200, deadline=None)
@given(st.lists(changes, min_size=30, max_size=80))
def test_no_order_of_entries_shares_a_server_or_takes_a_checkpoint_back(history):
    ledger = apply(running(), e.JobSubmitted("other", JobSpec("training")))
    newest = {1: 0, 2: 0}
    for change in history:
        apply(ledger, change)
        used = [name for job in ledger.state.jobs.values() if job.placed for name in job.servers]
        assert len(used) == len(set(used) - set(ledger.state.asleep))
        for number, job in ledger.state.jobs.items():
            assert (job.checkpoint.number if job.checkpoint else 0) >= newest[number]
            newest[number] = job.checkpoint.number if job.checkpoint else 0
    restored = Ledger(decode(encode(ledger.state)))
    assert (restored.state, restored.job_on) == (ledger.state, ledger.job_on)


def test_a_request_that_is_logged_twice_is_audited_once():
    cancel, drain = e.JobCancelled(1), e.ServiceChanged("s1", "drained")
    audit = apply(running(), cancel, cancel, drain, drain).state.audit
    assert [line.action for line in audit] == ["job submitted", "job cancelled", "server drained"]


@pytest.mark.parametrize(
    ("format", "later_s", "fallen_w"), [(4, 0, 7.0), (4, 60, None), (5, 0, 7.0), (5, 60, 7.0)]
)
def test_a_drop_that_is_put_off_keeps_its_target_from_format_5(format, later_s, fallen_w):
    answer, start = accepted(), NOON + timedelta(seconds=later_s)
    amended = e.EventAmended("e", 1, answer.event.request, start, 90.0, [])
    ledger = apply(Ledger(State()), answer, e.EventRebased("e", 7.0), amended, format=format)
    assert ledger.state.events["e"].fallen_w == fallen_w


def test_time_lost_to_an_event_is_lent_to_the_instance_that_has_a_limit():
    limited = e.JobSubmitted("limited", JobSpec("training", time_limit_s=60))
    ledger = apply(running(), limited, e.JobPlaced(2, 0, ("s2",), (1,)), accepted())
    loss = e.EventWatched("e", [], {1: 4.0, 2: 5.0, 9: 6.0}, 1.0, False, False)
    job = apply(ledger, loss).state.jobs[2]
    assert ledger.apply(encode(e.Record(FORMAT, NOON, "", loss)))[1] == [job]
    assert (ledger.state.jobs[1].lent_s, job.lent_s) == (0, 10)
    apply(ledger, e.JobStopping(2, 2, "crashed", "queued"), e.JobStopped(2, 2))
    assert apply(ledger, e.JobPlaced(2, 2, ("s2",), (1,))).state.jobs[2].lent_s == 0


def test_the_first_answer_to_an_id_stands():
    ledger = apply(Ledger(State()), accepted(), accepted(target_w=None))
    assert ledger.state.events["e"].target_w == 100


@pytest.mark.parametrize(
    ("seconds", "power_w", "estimated_w", "missed", "unwatched"),
    [
        (range(32), 103, 0, False, False),
        (range(32), 104, 0, True, False),
        (range(32), 104, 50, False, True),
        ([*range(15), *range(25, 32)], 100, 0, False, True),
        (range(20), 100, 0, False, True),
    ],
)
def test_a_verdict_rests_only_on_what_was_measured(
    seconds, power_w, estimated_w, missed, unwatched
):
    points = [Point(second, power_w, estimated_w, 1.0) for second in seconds]
    ledger = apply(Ledger(State()), accepted(), e.EventWatched("e", points, {}, 1.0, False, True))
    event = ledger.state.events["e"]
    assert (event.missed, event.unwatched) == (missed, unwatched)


def noisy_points():
    """Half an hour of a large site's seconds, which hardly compress."""
    rng = Random(1)
    return [
        Point(second, power_w, 0.0, 1.0, power_w - rng.uniform(1e4, 1e5), power_w + 1e5)
        for second, power_w in enumerate(rng.gauss(32e6, 1e5) for _ in range(1800))
    ]


def year_of_events(points):
    """The bytes that each old event takes, and those of the whole ledger."""
    ledger, costs, sizes = Ledger(State()), dict.fromkeys(range(4000), 1.0), []
    for number in range(480):
        apply(ledger, accepted(str(number), start=NOON + timedelta(hours=18 * number)))
        apply(ledger, e.EventWatched(str(number), points, costs, 1.0, False, True))
        if number in (KEPT_TRACES, 479):
            sizes.append(len(encode(ledger.state)))
    assert len(ledger.state.events) == 480
    assert all(event.has_trace or event.figures for event in ledger.state.events.values())
    return (sizes[1] - sizes[0]) / (479 - KEPT_TRACES), sizes[1]


def test_a_year_of_events_keeps_every_answer_in_bounded_space():
    points = [Point(second, 100.0, 0.0, 1.0) for second in range(1800)]
    bytes_an_old_event, all_bytes = year_of_events(points)
    assert bytes_an_old_event < 1000
    assert all_bytes < 15e6


@pytest.mark.full
def test_a_year_of_events_is_small_though_its_power_was_noisy():
    bytes_an_old_event, all_bytes = year_of_events(noisy_points())
    assert bytes_an_old_event < 1000
    assert all_bytes < 15e6


@pytest.mark.parametrize("count", [1, 500])
def test_a_closed_event_gives_back_exactly_its_samples(count):
    rng = Random(2)
    points = [
        Point(n + rng.random(), *(rng.random() for _ in range(3)), shared_w=rng.random())
        for n in range(count)
    ]
    ledger = apply(Ledger(State()), accepted("e"))
    apply(ledger, e.EventWatched("e", points, {}, 1.0, False, True))
    event = decode(encode(ledger.state)).events["e"]
    assert not event.points and points_of(event) == points


def test_another_format_is_refused_by_name():
    later = FORMAT + 1
    with pytest.raises(ValueError, match=f"format {later}"):
        decode(encode(State(format=later)))
    with pytest.raises(ValueError, match=f"format {later}"):
        decode(encode({"format": later, "events": "in a new shape"}))
    with pytest.raises(ValueError, match=f"format {later}"):
        Ledger(State()).apply(encode([later, NOON, "", {"type": "NotYetInvented"}]))


def test_a_long_trace_is_thinned_evenly_and_keeps_its_shed_and_its_worst_point():
    request = EventRequest("e", deadline_s=10, hold_s=86_400, drop_mw=1)
    ledger = apply(
        Ledger(State()), e.EventAnswered(EventRecord(request, NOON, 200.0, "grid", 100.0))
    )
    for hour in range(24):
        seconds = range(3600 * hour, 3600 * (hour + 1))
        points = [Point(second, 102.0 if second == 777 else 99.0, 0.0, 1.0) for second in seconds]
        apply(ledger, e.EventWatched("e", points, {}, 1.0, False, False))
    offsets = [point.offset_s for point in ledger.state.events["e"].points]
    assert len(offsets) <= 8000
    assert offsets[:300] == list(range(300))
    assert 777 in offsets
    assert max(after - before for before, after in pairwise(offsets)) < 60


def test_a_catch_up_outlasts_a_snapshot_but_not_a_restore():
    ledger, catch_ups = (
        running(),
        [LoggedCatchUp(("e", 0, 1), True, 100.0, 150.0, NOON.timestamp())],
    )
    assert b"catch_ups" not in msgspec.msgpack.encode(ledger.state.memory)
    apply(ledger, e.CatchUpsSet(catch_ups))
    state = decode(encode(ledger.state))
    assert state.memory.catch_ups == catch_ups
    doubt_servers(state, first_term=2, last_job=9, listed=(), age_s=60.0)
    assert not state.memory.catch_ups
