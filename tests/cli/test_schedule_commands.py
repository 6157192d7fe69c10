"""What `wattlease schedule` sends for a file, and the later terms of an event."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.api.fakes import SCHEDULE
from tests.cli.test_client_commands import config, run  # noqa: F401
from tests.config.test_schedule_file import CLEAN, MEANT
from wattlease.cli import schedule
from wattlease.cli.terminal import Exit
from wattlease.model import api
from wattlease.model.schedules import JUDGING_S, ScheduleRequest


@pytest.fixture
def file(tmp_path):
    (path := tmp_path / "day.csv").write_text(CLEAN)
    return path


def test_a_replacement_has_the_next_revision_and_the_same_scope(run, cluster, file):  # noqa: F811
    assert run(f"schedule replace day {file}").exit_code == Exit.OK
    assert api.SubmitSchedule(ScheduleRequest("day", MEANT, 3, "hall0", "flex")) in cluster.asked


def test_a_refusal_shows_what_is_feasible(run, cluster, file):  # noqa: F811
    cluster.answer(lambda _: replace(SCHEDULE, result="refused", reason="too deep"))
    for verb in ("submit", "preview"):
        result = run(f"schedule {verb} {file}")
        assert result.exit_code == Exit.REFUSED and "16 MW" in result.output


def test_a_bad_file_sends_nothing(run, cluster, file):  # noqa: F811
    file.write_text(CLEAN.replace("Z", ""))
    assert "--zone" in run(f"schedule submit {file}").output and not cluster.asked


def test_a_report_is_written_and_never_overwritten(run, tmp_path):  # noqa: F811
    assert "day.2.1" in run("schedule show day").output
    assert run(f"schedule report day --out {tmp_path}").exit_code == Exit.OK
    assert "day.2.1" in (tmp_path / "day-intervals.csv").read_text()
    assert run(f"schedule report day --out {tmp_path}").exit_code != Exit.OK


def test_an_event_takes_a_programme_and_can_be_mandatory(run, cluster):  # noqa: F811
    run("event submit --drop 6MW --within 10s --hold 30m --programme flex --mandatory")
    event = next(each.event for each in cluster.asked if isinstance(each, api.SubmitEvent))
    assert (event.programme, event.mandatory) == ("flex", True)


@pytest.mark.parametrize("verb", ["submit", "preview", "replace day"])
def test_it_waits_for_longer_than_judging_can_take(run, file, monkeypatch, verb):  # noqa: F811
    monkeypatch.setattr(schedule, "connect", connect := Mock(wraps=schedule.connect))
    assert run(f"schedule {verb} {file}").exit_code == Exit.OK
    assert connect.call_args.kwargs["timeout_s"] > JUDGING_S
