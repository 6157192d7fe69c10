"""What one event does to real pods. `real_clusters.py` runs these."""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from tests.adapters.kubernetes.bed import get, install
from tests.adapters.kubernetes.event_story import (
    DDP,
    HOLD_S,
    KUBELET_GRACE_S,
    SITE,
    TIME_TO_START_S,
    EventStory,
    sections,
)
from tests.runner.harness import eventually
from wattlease.runner.kubelet_grace import kubelet_objection, running_kubelets
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.sandbox import Sandbox


@pytest.fixture(scope="module")
def story():
    folder = Path(tempfile.mkdtemp())
    options = Options(real_jobs=True, sections=sections(folder))
    with Sandbox(SITE, folder / "logs", options) as box:
        story = EventStory(box, folder, install(folder))
        story.play()
        print(story.figures())
        yield story


def restarts():
    pods = get("pods", "--all-namespaces")["items"]
    counts = {
        x["metadata"]["name"]: x["status"]["containerStatuses"][0]["restartCount"] for x in pods
    }
    return {name: count for name, count in counts.items() if count}


def test_the_event_is_kept_though_the_adapter_and_the_leader_are_killed(story):
    assert len(story.power_mw) > HOLD_S
    assert max(story.power_mw) <= 1.03 * story.event.target_mw


def test_the_gate_is_open_until_the_event_and_closed_by_its_acceptance(story):
    assert (story.gate_before, story.gate_at_acceptance) == ("", "batch")


def test_pods_come_and_go_in_the_event_under_the_first_adapter_and_under_its_standby(story):
    assert {"lone-0", "lone-3"} <= story.done_in_event
    assert all(each["status"].get("succeeded") for each in get("jobs")["items"])


def test_a_pod_from_before_the_gate_closed_is_held_until_its_grant(story):
    held = [x for x in get("events")["items"] if "wattlease holds" in x["message"]]
    assert any(each["involvedObject"]["name"].startswith("backlog") for each in held)
    assert "backlog" in story.done_in_event


def test_no_container_restarts_but_those_that_were_told_to_exit(story):
    assert restarts() == {"crasher": 1, "relapser": 1, "restarter": 1}
    assert get("pod/restarter")["status"]["containerStatuses"][0]["ready"]


def test_pods_whose_probes_outlast_a_stall_are_sliced_and_stay_ready(story):
    assert story.was_sliced("patient") == [True, True]
    assert get("deployment/patient")["status"]["readyReplicas"] == 2


@pytest.mark.parametrize("name", ["hasty", "exec"])
def test_a_pod_whose_probe_would_time_out_is_not_sliced(story, name):
    assert story.was_sliced(name) == [False]


@pytest.mark.parametrize("name", ["daemon", "outsider"])
def test_system_pods_and_other_namespaces_are_not_sliced(story, name):
    assert set(story.was_sliced(name)) == {False}


@pytest.mark.parametrize("name", ["starter", "crasher", "relapser"])
def test_a_container_starts_in_slices_on_time_that_its_probe_was_lent(story, name):
    assert get(f"pod/{name}")["status"]["containerStatuses"][0]["started"]
    assert story.was_sliced(name) == [True] and story.last_start_s(name) > TIME_TO_START_S


def test_a_pod_that_allows_a_freeze_is_only_sliced_and_stays_ready(story):
    assert story.was_sliced("freezable") == [True]
    assert get("pod/freezable")["status"]["containerStatuses"][0]["ready"]


def test_a_node_reads_the_time_that_its_real_kubelet_gives_an_evicted_pod():
    assert f"kubelet_grace_s = {KUBELET_GRACE_S}" in kubelet_objection(running_kubelets(), None)


def test_a_sliced_pod_that_is_deleted_with_no_adapter_leader_or_agent_has_time_to_save(story):
    assert story.was_sliced("saver") == [True] and (story.folder / "saved").exists()
    assert story.saved_in_slices


def test_a_sliced_job_is_lent_the_time_to_outlast_its_deadline(story):
    timed = get("job/timed")
    assert story.was_sliced("timed") == [True] and timed["status"]["succeeded"] == 1
    assert timed["spec"]["activeDeadlineSeconds"] >= 45 + 300 + 60


def test_a_pod_with_a_deadline_of_its_own_is_not_sliced_and_meets_it(story):
    assert story.was_sliced("hurried") == [False]
    assert get("pod/hurried")["status"]["phase"] == "Succeeded"


def test_the_gang_goes_on_in_slices_to_the_result_of_an_undisturbed_run(story):
    assert story.was_sliced("gang") == [True, True] and story.sliced_steps >= 50
    command = sys.executable, DDP, "60", str(story.gang_steps()), "never"
    place = {"WORLD_SIZE": "2", "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": "2000"}
    variables = os.environ | place | {"GLOO_SOCKET_IFNAME": "lo"}
    ranks = [
        subprocess.Popen(command, env=variables | {"RANK": rank}, stdout=subprocess.PIPE, text=True)
        for rank in "01"
    ]
    for number, rank in enumerate(ranks):
        assert rank.communicate()[0] == story.gang_output(number)
        assert "weights" in story.gang_output(number)


def test_no_pod_is_left_frozen(story):
    eventually(lambda: all(x.action == "none" for x in story.box.client.jobs().items), 60)
    eventually(lambda: not any(time.sleep(0.1) or story.frozen_now() for _ in range(25)))
