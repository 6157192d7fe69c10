"""The commands, against a real local cluster."""

import json

import pytest
from typer.testing import CliRunner

from wattlease.cli.main import app
from wattlease.cli.terminal import Exit
from wattlease_lab.backends.local.sandbox import Sandbox, small_scenario

pytestmark = pytest.mark.full

SUBMIT = "event submit --within 10s --hold 30m"


@pytest.fixture
def box(tmp_path):
    with Sandbox(small_scenario(), tmp_path / "logs") as box:
        yield box


@pytest.fixture
def run(box):
    env = {"WATTLEASE_CONFIG": str(box.cluster.folders.credentials.profile_file("operator"))}

    def run(line, expected=Exit.OK):
        words = [*line.split(), "--format", "json"]
        result = CliRunner().invoke(app, words, env=env, catch_exceptions=False)
        assert result.exit_code == expected, result.output
        return json.loads(result.stdout or "null")

    return run


def test_an_event_keeps_its_answer_through_every_kind_of_failover(box, run):
    refused = run(f"{SUBMIT} --drop 6MW", Exit.REFUSED)
    line = f"{SUBMIT} --id a/../b --drop {refused['feasible_mw'] / 4:f}MW"
    first = run(line)
    for fault in ("pause", "cut", "kill"):
        leader = run("status")["leader"]
        box.begin_fault(fault, leader)
        again = run(line)
        assert (again["target_mw"], again["due"]) == (first["target_mw"], first["due"])
        run(f"{SUBMIT} --id a/../b --drop 1kW", Exit.CONFLICT)
        box.end_fault(fault, leader)
    assert run("event cancel a/../b")["cancelled_by"] == "operator"
    assert [entry["subject"] for entry in run("audit")["items"]].count("a/../b") == 2


def test_without_a_quorum_a_read_fails(box, run):
    box.begin_fault("kill", *(one["name"] for one in run("member list") if one["role"] != "leader"))
    assert run("status", Exit.UNAVAILABLE) is None


def test_the_leader_can_be_removed_and_added_again(run):
    (leader,) = (member for member in run("member list") if member["role"] == "leader")
    assert len(run(f"member remove {leader['name']}")) == 2
    assert len(run(f"member add {leader['name']} {leader['address']}")) == 3
