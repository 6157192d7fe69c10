"""A job that says nothing is throttled, and what an earlier release wrote keeps its meaning."""

import json

import msgspec
import pytest

from tests.control.simulated import Simulated
from wattlease.api.parsing import parse
from wattlease.api.routes import ROUTE_OF
from wattlease.client.link import encode
from wattlease.model import api
from wattlease.model.jobs import JobSpec

ROUTE = ROUTE_OF[api.SubmitJob]


def pause_in(body):
    return parse(ROUTE, {}, (), body).spec.pause


@pytest.mark.parametrize(
    ("said", "pause"),
    [
        ({}, "slice"),
        ({"least_run": 0.1}, "slice"),
        ({"full_speed": True}, "never"),
        ({"pause": "never"}, "never"),
        ({"pause": "freeze"}, "freeze"),
    ],
)
def test_plain_http_and_the_python_client_agree(said, pause):
    assert pause_in(json.dumps({"id": "j", "spec": {"workload": "w"} | said}).encode()) == pause
    assert pause_in(encode(ROUTE, api.SubmitJob("j", JobSpec("w", **said))).body) == pause


def test_a_never_from_a_client_of_release_0_2_stays_one():
    assert (
        pause_in(b'{"id":"j","spec":{"workload":"w","command":["true"]},"servers":[]}') == "never"
    )


def test_a_stored_job_that_says_nothing_is_never_paused():
    assert msgspec.msgpack.decode(b"\x81\xa8workload\xa1w", type=JobSpec).pause == "never"


def test_an_answer_spells_never_out_so_that_it_can_be_submitted_again():
    shown = msgspec.to_builtins(JobSpec("w", (), 1, 1.0, "never"))
    assert pause_in(json.dumps({"id": "j", "spec": shown}).encode()) == "never"


@pytest.mark.parametrize("pause", ["never", "freeze"])
def test_limits_on_a_throttle_are_refused_for_a_job_that_has_none(pause):
    problem = Simulated().ask(api.SubmitJob("j", JobSpec("work", pause=pause, least_run=0.5)))
    assert (problem.code, "least_run" in problem.message) == ("invalid", True)
