"""No money rests on a guess at who called an event, or at the clock that a meter file keeps."""

from datetime import UTC, timedelta, timezone
from random import Random

import pytest
from msgspec.structs import replace

from tests.settlement.october import (
    CONTRACT,
    OSLO,
    at,
    event,
    instants,
    load_mw,
    meter_file,
    october,
    settled,
    state_with,
)
from wattlease.ledger.chronicle import Hour

SUMMER = "2026-08-01T00:00Z", "2026-10-02T00:00Z"


def with_an_event_from(sender, **terms):
    state = october()
    own = event("own", "2026-10-28T11:00+01:00", 30, drop_mw=1, **terms)
    state.events["own"] = replace(own, submitted_by=sender)
    return state


@pytest.mark.parametrize("sender", ["operator", "a revoked token"])
def test_an_event_that_no_grid_token_sent_is_settled_only_as_the_contract_says(tmp_path, sender):
    lowered = at("2026-10-28T11:00+01:00"), at("2026-10-28T11:15+01:00")
    meter = meter_file(tmp_path, lambda instant: load_mw(instant) - 2 * (instant in lowered))
    state, without = with_an_event_from(sender), settled(october(), meter)
    with pytest.raises(ValueError, match=rf"own \(from {sender}\).*called.*trials"):
        settled(state, meter)
    trial = settled(state, meter, replace(CONTRACT, trials=("own",), called=("*",)))
    assert trial.net == without.net
    assert "The site's own trials, which nobody pays for: own." in trial.notes
    called = settled(state, meter, replace(CONTRACT, called=("o*",)))
    assert called.due == settled(with_an_event_from("grid"), meter).due > without.due


def test_an_operators_event_that_names_its_programme_needs_nothing_more(tmp_path):
    meter, state = meter_file(tmp_path), with_an_event_from("operator", programme="trial")
    assert settled(state, meter).due == settled(october(), meter).due
    assert settled(state, meter, replace(CONTRACT, programme="trial")).runs


def september(folder, zone, jobs_mw=1.0, late=timedelta(), **terms):
    """The meter also has cooling, and other load that the cluster does not see."""
    random, rows = Random(1), ["Start,MW"]
    state = state_with(event("e", "2026-09-22T17:00+02:00", 30, drop_mw=1))
    for hour in instants(*SUMMER, 60):
        own_mw = 25 + jobs_mw * (random.gauss(0, 1) + 2 * (8 <= hour.hour < 17))
        state.hours.append(Hour(int(hour.timestamp()) // 3600, 3600, round(3600e6 * own_mw)))
        for start in (hour + late, hour + late + timedelta(minutes=30)):
            metered_mw = 1.2 * own_mw + random.gauss(0, 0.5)
            rows.append(f"{start.astimezone(zone):%F %H:%M},{metered_mw:.2f}")
    (path := folder / "meter.csv").write_text("\n".join(rows))
    return settled(
        state, path, replace(CONTRACT, meter=replace(CONTRACT.meter, **terms)), "2026-09"
    )


@pytest.mark.parametrize(
    ("hours", "says"), [(0, "2 h earlier"), (1, "1 h earlier"), (5.5, "3.5 h later")]
)
def test_a_file_in_another_zone_is_refused_until_the_contract_names_it(tmp_path, hours, says):
    zone = timezone(timedelta(hours=hours))
    with pytest.raises(ValueError, match=f"meter.csv: .* {says} .* set time_zone"):
        september(tmp_path, zone)
    named = september(tmp_path, zone, time_zone=zone.tzname(None))
    assert (named.due, named.notes) == (september(tmp_path, OSLO).due, [])


def test_a_file_that_is_a_day_late_is_refused(tmp_path):
    with pytest.raises(ValueError, match="24 h later"):
        september(tmp_path, OSLO, late=timedelta(days=1))


def test_a_zone_that_was_set_wrongly_is_pointed_out(tmp_path):
    (note,) = september(tmp_path, UTC, time_zone="UTC+01:00").notes
    assert "1 h earlier" in note


@pytest.mark.parametrize("jobs_mw", [0.0, 0.02, 0.2])
def test_a_sound_file_is_not_refused_where_other_load_hides_the_jobs(tmp_path, jobs_mw):
    assert september(tmp_path, OSLO, jobs_mw).notes == []


def test_a_sites_own_contract_does_not_pay_for_its_share_of_a_fleets_event(tmp_path):
    lowered = at("2026-10-28T11:00+01:00"), at("2026-10-28T11:15+01:00")
    meter = meter_file(tmp_path, lambda instant: load_mw(instant) - 2 * (instant in lowered))
    state = october()
    state.events["fleet:e"] = event("fleet:e", "2026-10-28T11:00+01:00", 30, limit_mw=32)
    assert settled(state, meter).due == settled(october(), meter).due
    [run] = settled(state, meter, replace(CONTRACT, programme="fleet:")).runs
    assert run.intervals[0].owed_mwh == pytest.approx(0.5)
