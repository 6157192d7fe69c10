"""What `wattlease limit` sends for what was typed, and what it says."""

import pytest
from msgspec.structs import replace

from tests.api.fakes import LIMIT, SPANS, STANDING
from tests.cli.test_client_commands import config, run  # noqa: F401
from tests.web.browsing import asked, script, status_with
from wattlease.cli.terminal import Exit
from wattlease.model import api
from wattlease.model.standing import StandingLimitRequest
from wattlease.model.standing_views import LimitReceipt, LimitReport

BOOK = "limit book --id feed --floor 26MW --within 4s"


def test_a_booking_has_no_times_of_its_own_so_that_it_can_be_run_again(run, cluster):  # noqa: F811
    assert run(f"{BOOK} --default 30000kW --after 5m").exit_code == Exit.OK
    terms = StandingLimitRequest("feed", 26, 4, default_mw=30, silence_s=300)
    assert asked(cluster, api.BookStandingLimit) == [api.BookStandingLimit(terms)]


@pytest.mark.parametrize(
    ("line", "says"),
    [
        (f"{BOOK} --default 30MW", "give both --default and --after"),
        (f"{BOOK} --default 20MW --after 1m", "--default must not be under --floor"),
        (f"{BOOK} --from +2h --until +1h", "--until must be after --from"),
        (BOOK.replace("4s", "48h"), "--within: Expected a number <= 86400"),
        ("limit set feed 30", "has no unit"),
    ],
)
def test_a_slip_is_named_and_nothing_is_sent(run, cluster, line, says):  # noqa: F811
    result = run(line)
    assert (result.exit_code, cluster.asked) == (Exit.INVALID, [])
    assert says in result.stderr


@pytest.mark.parametrize(
    ("line", "sent"),
    [
        ("set feed 31.5MW", api.SetLimit("feed", 7, 31.5, turn=1)),
        ("set feed 0MW --mandatory --number 20", api.SetLimit("feed", 20, 0, mandatory=True)),
        ("lift feed", api.SetLimit("feed", 7, None, turn=1)),
    ],
)
def test_a_limit_gets_the_next_turn_unless_it_is_given_a_number(run, cluster, line, sent):  # noqa: F811
    assert run(f"limit {line}").exit_code == Exit.OK
    assert set(asked(cluster, api.SetLimit)) == {sent}


def test_a_superseded_limit_fails_and_a_mandatory_one_says_what_is_promised(run, cluster):  # noqa: F811
    script(cluster, SetLimit=LimitReceipt("feed", 3, "superseded", LIMIT))
    assert run("limit set feed 30MW --number 3").exit_code == Exit.CONFLICT
    ordered = replace(LIMIT, limit_mw=5, firm_mw=26)
    script(cluster, SetLimit=LimitReceipt("feed", 8, "accepted", ordered))
    assert "Ordered down to 5 MW. 26 MW is promised" in run("limit set feed 5MW --mandatory").stdout


def test_a_refusal_gives_a_floor_that_can_be_asked_for(run, cluster):  # noqa: F811
    refused = replace(STANDING, result="refused", state="refused", feasible_floor_mw=27.1201)
    script(cluster, BookStandingLimit=refused)
    result = run(BOOK)
    assert result.exit_code == Exit.REFUSED and "floor is 27.13 MW" in result.stdout


@pytest.mark.parametrize("line", ["status", "limit list", "limit show s", "limit cancel s"])
def test_each_view_has_the_limit_in_force_and_no_control_character(run, cluster, line):  # noqa: F811
    script(cluster, GetStatus=status_with(standing_limits=[STANDING]))
    shown = run(line).stdout
    assert "32 MW" in shown and "\x9b" not in shown


def test_a_coarser_report_does_not_replace_one_that_was_saved(run, cluster, tmp_path):  # noqa: F811
    out = tmp_path / "reports"
    for spans in (SPANS, SPANS[:1]):
        script(cluster, GetLimitReport=LimitReport("site", STANDING, spans))
        result = run(f"limit report s --out {out}")
    [table], [page] = out.glob("*-20300701T120001Z-spans.csv"), out.glob("*report.html")
    assert f"kept {table}" in result.stderr.replace("\n", "")
    assert len(table.read_text().split("\n")) == 2 + len(SPANS)
    assert "Every limit was kept" in page.read_text() and STANDING.id not in page.read_text()


@pytest.mark.parametrize(("latest", "number"), [(LIMIT, 7), (None, -1)])
def test_a_limit_set_by_hand_takes_a_turn_and_no_number(run, cluster, latest, number):  # noqa: F811
    script(cluster, GetStandingLimit=replace(STANDING, latest=latest, turn=0))
    assert run("limit lift feed").exit_code == Exit.OK
    assert set(asked(cluster, api.SetLimit)) == {api.SetLimit("feed", number, None, turn=1)}
