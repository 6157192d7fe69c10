"""`wattlease event`, against scripted controllers."""

import time
from contextlib import closing
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.adapters.openadr.grid import seconds
from tests.api.fakes import NO_LEADER, NOON, FakeCluster, canned, event_view
from wattlease.cli.main import app
from wattlease.cli.terminal import Exit
from wattlease.model import api, views

TERMS = "--within 10s --hold 30m"
EVENT = event_view(api.EventRequest("e", 10, 1800, drop_mw=6, hall="east"), revision=2)
BOOKED = replace(EVENT, state="booked")


@pytest.fixture
def cluster(tmp_path_factory):
    with closing(FakeCluster(tmp_path_factory.mktemp("cluster"))) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def central_europe():
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
        time.tzset()
        yield
    time.tzset()


@pytest.fixture
def run(cluster, tmp_path):
    cluster.profile().write(tmp_path / "client.toml")
    env = {"WATTLEASE_CONFIG": str(tmp_path / "client.toml")}
    return lambda line: CliRunner().invoke(
        app, ["event", *line.split(" ")], env=env, catch_exceptions=False
    )


def local(at):
    return at.astimezone().isoformat()


def rows(result):
    return [" ".join(line.split()) for line in result.stdout.splitlines()]


def holding(cluster, event, answer=None):
    answer = answer or views.Amendment(True, None, None, event)
    cluster.answer(lambda request: event if isinstance(request, api.GetEvent) else answer)


def amendments(cluster):
    asked = [request for request in cluster.asked if isinstance(request, api.AmendEvent)]
    assert all(request.attempt for request in asked)
    return {replace(request, attempt="") for request in asked}


LATER = datetime(2031, 7, 1, 15, tzinfo=UTC)


@pytest.mark.parametrize(
    ("event", "options", "terms"),
    [
        (EVENT, "--hold 1h", {"hold_s": 3600}),
        (EVENT, f"--until {(NOON + seconds(70)).isoformat()}", {"hold_s": 60}),
        (EVENT, "--drop 8MW --within 1m", {"drop_mw": 8, "within_s": 60}),
        (BOOKED, "--limit 30MW --within 1m", {"limit_mw": 30, "deadline_s": 60}),
        (
            BOOKED,
            "--at 2031-07-01T17:00+02:00 --within 1m --until 2031-07-01T16:00Z",
            {"start": LATER, "deadline_s": 60, "hold_s": 3540},
        ),
    ],
)
def test_an_amendment_is_the_next_revision_and_names_only_what_changes(
    cluster, run, event, options, terms
):
    holding(cluster, event)
    result = run(f"amend e {options}")
    assert (result.exit_code, rows(result)[0]) == (Exit.OK, "Amended")
    assert amendments(cluster) == {api.AmendEvent("e", 3, **terms)}


@pytest.mark.parametrize(
    ("options", "feasible"),
    [("--drop 30MW", "20 MW"), ("--limit 1MW", "20 MW, which is a limit of 18 MW")],
)
def test_a_refused_amendment_says_what_stands_and_what_is_feasible(cluster, run, options, feasible):
    holding(cluster, EVENT, views.Amendment(False, 20, "too few jobs", EVENT))
    result = run(f"amend e {options}")
    assert result.exit_code == Exit.REFUSED
    assert rows(result)[:3] == [
        f"Amendment refused: the feasible drop is {feasible}",
        "limited by too few jobs",
        "The event stands as it was",
    ]
    assert "target 32 MW" in rows(result)


def test_an_amendment_without_an_answer_says_how_to_find_out(cluster, run):
    holding(cluster, EVENT, NO_LEADER)
    result = run("amend e --hold 1h")
    assert result.exit_code == Exit.UNAVAILABLE
    assert "wattlease event show e" in result.stderr


@pytest.mark.parametrize(
    ("state", "options", "code", "cause"),
    [
        ("holding", "--format text", Exit.INVALID, "say what to change"),
        ("holding", "--drop 1MW --limit 1MW", Exit.INVALID, "at most one of --drop"),
        ("holding", "--hold 1h --until +1h", Exit.INVALID, "at most one of --hold"),
        ("holding", "--until 2001-01-01T00:00Z", Exit.INVALID, "not after the window's opening"),
        ("holding", "--until 2099-01-01T00:00Z", Exit.INVALID, "the most allowed, 168h"),
        ("booked", "--at 9999-12-31T23:59:59Z", Exit.INVALID, "not in the years"),
        ("holding", "--at +1h", Exit.CONFLICT, "only its end and its target"),
        ("holding", "--within 1m", Exit.CONFLICT, "only its end and its target"),
        ("ended", "--hold 1h", Exit.CONFLICT, "that event is over"),
        ("cancelled", "--hold 1h", Exit.CONFLICT, "that event is over"),
        ("refused", "--hold 1h", Exit.CONFLICT, "was refused"),
    ],
)
def test_an_amendment_that_makes_no_sense_is_not_sent(cluster, run, state, options, code, cause):
    holding(cluster, replace(EVENT, state=state))
    result = run(f"amend e {options}")
    assert (result.exit_code, amendments(cluster)) == (code, set())
    assert cause in result.stderr


@pytest.mark.parametrize("state", ["ended", "cancelled"])
@pytest.mark.parametrize("same_terms", [True, False])
def test_submitting_under_the_id_of_an_event_that_is_over_fails(cluster, run, state, same_terms):
    old = replace(EVENT, state=state)
    holding(cluster, old, old if same_terms else api.Problem("conflict", "a different body"))
    result = run(f"submit {TERMS} --drop 6MW --id e")
    assert result.exit_code == Exit.CONFLICT
    assert "that event is over" in result.stderr
    assert "Accepted" not in result.stdout


@pytest.mark.parametrize("command", ["submit", "preview"])
def test_an_answer_states_the_start_the_hall_and_whose_baseline_counts(cluster, run, command):
    cluster.answer(lambda it: event_view(it.event) if command == "submit" else canned(it))
    result = run(f"{command} {TERMS} --drop 6MW --baseline 38MW --hall east --at 2031-07-01T15:00Z")
    assert {request.event.baseline_mw for request in cluster.asked} == {38}
    stated = {"hall east", "start 2031-07-01T17:00:00+02:00", "baseline 38 MW, as the grid states"}
    assert stated <= set(rows(result))
    assert "hall all of them" in rows(run(f"{command} {TERMS} --drop 6MW"))


def test_a_preview_of_a_limit_states_the_feasible_limit(cluster, run):
    cluster.answer(lambda request: replace(canned(request), accepted=False, feasible_mw=24.9876))
    assert "feasible limit 13.02 MW" in rows(run(f"preview {TERMS} --limit 1MW"))


def test_an_event_shows_its_revision_and_all_that_it_owed(cluster, run):
    middle = EVENT.due + seconds(60)
    targets = [views.Target(EVENT.due, middle, 33), views.Target(middle, EVENT.end, 31)]
    cluster.answer(lambda _: replace(EVENT, fallen_mw=1.0, targets=targets))
    assert {
        "revision 2",
        "target 32 MW; the load fell by 1 MW after the baseline, so 31 MW is owed",
        f"owed 33 MW from {local(EVENT.due)} to {local(middle)}",
        f"owed 31 MW from {local(middle)} to {local(EVENT.end)}",
    } <= set(rows(run("show e")))


def test_a_cancelled_booking_shows_its_slot(cluster, run):
    event = event_view(replace(EVENT.request, start=LATER), state="cancelled")
    cluster.answer(lambda it: views.Page([event], 1) if isinstance(it, api.ListEvents) else event)
    assert "2031-07-01 17:00 2031-07-01 17:30" in rows(run("list"))[1]
    assert f"window {local(event.due)} to {local(event.end)}, never opened" in rows(run("show e"))


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        (f"submit {TERMS} --drop 6MW --at 2031-03-30T02:30", "the clocks skip it"),
        (f"submit {TERMS} --drop 6MW --at 2031-10-26T02:30", "comes twice"),
        ("submit --within 2d --hold 1h --drop 6MW", "--within: '2d' is more than"),
        ("preview --within 1s --hold 8d --drop 6MW", "--hold: '8d' is more than"),
        (f"submit {TERMS} --limit 101GW", "--limit: '101GW' is more than"),
        (f"submit {TERMS} --drop 1MW --baseline 0W", "--baseline: '0W' must be more than zero"),
        (f"submit {TERMS} --drop 1MW --id {'x' * 201}", "--id: give 1 to 200 characters"),
        (f"submit {TERMS} --drop 1MW --hall=", "--hall: give 1 to 200 characters"),
        ("show a\tb", "ID: give"),
        ("cancel a\tb", "ID: give"),
        (f"list --prefix {'x' * 201}", "--prefix: give"),
    ],
    ids=lambda text: text[:60],
)
def test_bad_input_is_explained_in_the_commands_own_terms(cluster, run, line, cause):
    result = run(line)
    assert (result.exit_code, cluster.asked) == (Exit.INVALID, [])
    assert cause in result.stderr
