"""A review of a log says of each booking what a running leader would."""

from functools import cache
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU
from wattlease.cli.main import app
from wattlease.cli.terminal import Exit
from wattlease.ledger.loads import LoggedOverhead
from wattlease.ledger.state import decode, encode
from wattlease.model import api
from wattlease.model.reserves import ReserveRequest
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest
from wattlease.model.standing import StandingLimitRequest
from wattlease.sizing.bookings import BookingsReview, review
from wattlease_lab.scenario.schema import JobGroup

HOUR_S = 3600
KINDS = ["event", "schedule", "reserve", "standing limit"]
STORED = Path(__file__).parents[1] / "formats"


@cache
def booked(throttles_work):
    """One booking of each kind, hours apart, and each as deep as a simulated leader will take."""
    kinds = (replace(GPU, count=40, true_throttle=throttles_work),)
    live = LiveSite(40, server_types=kinds, jobs=(JobGroup("work", 40, pause="default"),))

    def hour(number):
        return live.world.calendar(number * HOUR_S), live.world.calendar(number * HOUR_S + 600)

    event = live.take_floor("same", 10, notice_s=HOUR_S)
    limits_mw = {3: event.baseline_mw, 5: event.target_mw}
    intervals = (ScheduleInterval(*hour(x), limit_mw=mw) for x, mw in limits_mw.items())
    schedule = live.ask(api.SubmitSchedule(ScheduleRequest("day", tuple(intervals))))
    terms = ReserveRequest("same", 99, *hour(7), 10, 30)
    most_mw = live.ask(api.PreviewReserve(terms)).feasible_mw
    reserve = live.ask(api.BookReserve(replace(terms, mw=most_mw)))
    terms = StandingLimitRequest("feed", 1e-6, 10, *hour(12))
    floor_mw = live.ask(api.PreviewStandingLimit(terms)).feasible_floor_mw
    standing = live.ask(api.BookStandingLimit(replace(terms, floor_mw=floor_mw)))
    assert {schedule.result, reserve.result, standing.result} == {"accepted"}
    return encode(live.leader.ledger.state), live.world.calendar(0), live.cluster.site


def doubts(throttles_work, change=lambda _: None):
    snapshot, at, site = booked(throttles_work)
    change(state := decode(snapshot))
    found = review(state, at, site, has_switches=True)
    assert found.notes == []
    return {x.kind: (bool(x.with_throttles), bool(x.with_caps_alone)) for x in found.bookings}


def test_what_a_leader_takes_on_caps_alone_is_kept_either_way():
    assert doubts(throttles_work=False) == dict.fromkeys(KINDS, (False, False))


def test_what_it_takes_on_throttles_is_not_kept_without_them():
    assert doubts(throttles_work=True) == dict.fromkeys(KINDS, (False, True))


GPUS = {"devices": {"types": {GPU.name: {"gpus": 8, "rest_w": 900}}}}


@pytest.mark.parametrize(
    ("terms", "sections", "is_tried"),
    [
        ({}, {"jobs": {"cgroups": False}}, False),
        ({}, {"jobs": {"cgroups": False, "probe_by_slices": True}}, True),
        ({}, {"jobs": {"cgroups": False}} | GPUS, True),
        ({"nodes": 2}, {}, False),
        ({"nodes": 2}, {"jobs": {"probe_by_slices": True}}, True),
        ({"least_run": 0.7}, {"jobs": {"probe_by_slices": True}}, False),
    ],
)
def test_a_throttle_that_no_leader_would_try_keeps_no_booking(terms, sections, is_tried):
    jobs = JobGroup("work", 40 // terms.get("nodes", 1), pause="default", **terms)
    live = LiveSite(40, server_types=(replace(GPU, count=40),), jobs=(jobs,))
    live.take_floor("event", 10, notice_s=HOUR_S)
    state, site = decode(encode(live.leader.ledger.state)), live.cluster.site
    state.throttles.clear()
    found = review(state, live.world.calendar(0), replace(site, sections=sections), True)
    (event,) = found.bookings
    assert event.with_caps_alone and bool(event.with_throttles) != is_tried
    assert any("probe_by_slices" in note for note in found.notes) != is_tried


def deepen(state, kind):
    match kind:
        case "event" | "schedule":
            state.events["same" if kind == "event" else [*state.events][-1]].target_w *= 0.9
        case "reserve":
            reserve = state.reserves["same"]
            reserve.request = replace(reserve.request, mw=1.1 * reserve.request.mw)
        case "standing limit":
            limit = state.standing_limits["feed"]
            limit.request = replace(limit.request, floor_mw=0.9 * limit.request.floor_mw)


@pytest.mark.parametrize("kind", KINDS)
def test_a_booking_that_is_a_tenth_deeper_is_named_and_no_other(kind):
    found = doubts(True, lambda state: deepen(state, kind))
    assert [each for each, (as_rated, _) in found.items() if as_rated] == [kind]


def test_a_metered_sites_other_load_counts():
    snapshot, at, site = booked(True)
    meter = {"address": "127.0.0.1:502", "register": 0, "format": "float32", "scale_w": 1}
    metered = replace(site, sections={"devices": {"site_meter": meter | {"word_order": "big"}}})
    assert "load beyond the servers" in review(decode(snapshot), at, metered, True).notes[0]
    state = decode(snapshot)
    state.loads.overhead = LoggedOverhead(50e3, 45e3, 200e3, "")
    lost = {x.kind for x in review(state, at, metered, True).bookings if x.with_throttles}
    assert lost == set(KINDS)


def check(release, *options, backup="backup"):
    files = STORED / release / "site.toml", "--backup", STORED / release / backup
    return CliRunner().invoke(app, ["check", *map(str, files), *options])


def test_the_command_reads_a_backup_of_0_6_0_and_fails_for_what_cannot_be_kept():
    result = check("0.6.0")
    assert result.exit_code == Exit.REFUSED and "Cancel or ease" in result.stdout
    assert "'late-armed' is in force" in " ".join(result.stderr.split())
    found = msgspec.json.decode(check("0.6.0", "--format=json").stdout, type=BookingsReview)
    assert ("event", "late-booked") in {(x.kind, x.id) for x in found.bookings if x.with_throttles}


def test_it_passes_if_all_can_be_kept_and_names_a_file_that_is_no_backup():
    assert check("0.1.0").exit_code == Exit.OK
    result = check("0.6.0", backup="site.toml")
    assert result.exit_code == Exit.INVALID and "backup" in result.stderr.splitlines()[-1]
