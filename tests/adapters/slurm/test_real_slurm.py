"""Runs each test of `inside_namespaces.py` in namespaces of its own, where its daemons end with it.

Slurm listens on every address and takes over the cgroup tree, so it is kept away from the host's.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = [
    pytest.mark.full,
    pytest.mark.skipif(os.geteuid() != 0, reason="slurmd and namespaces need root"),
]

UNSHARE = (
    "unshare",
    "--net",
    "--mount",
    "--uts",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
)
PREPARE = """
set -e
hostname localhost
mount -t tmpfs none /sys/fs/cgroup
ip link set lo up
# Slurm resolves names with AI_ADDRCONFIG, which fails if loopback has the only IPv4 address.
ip link add near type veth peer name far
ip address add 192.0.2.1/32 dev near
ip link set near up
# Not by exec: the first process has to reap the orphans.
"$@"
exit
"""


@pytest.mark.parametrize(
    "test",
    [
        "test_the_runner_freezes_one_nodes_part_of_one_job_and_lets_go_thawed",
        "test_a_hold_stops_later_jobs_too_and_ends_by_itself_without_killing_any",
        "test_every_kind_of_limit_is_moved_and_outlasts_a_dead_adapter",
        "test_an_agent_lends_time_for_an_adapter_that_is_dead",
        "test_a_server_with_no_leader_lends_time_to_its_own_jobs",
        "test_under_a_hold_the_queue_keeps_its_order_its_preemption_and_its_users",
        "test_no_start_suspends_a_job_into_a_booking",
        "test_granted_jobs_keep_to_their_own_reservations_and_out_of_others",
        "test_a_far_booking_holds_only_the_jobs_that_could_break_it",
        "test_with_the_adapter_down_status_says_so_and_holds_stay",
        "test_jobs_that_say_nothing_are_sliced_together_on_a_shared_node",
        "test_an_event_pauses_jobs_and_holds_the_queue_and_all_finish",
    ],
)
def test_with_real_slurm(test, tmp_path):
    inside = Path(__file__).with_name("inside_namespaces.py")
    pytest_there = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider"]
    pytest_there += [f"--basetemp={tmp_path}", f"{inside}::{test}"]
    done = subprocess.run(
        [*UNSHARE, "sh", "-c", PREPARE, "sh", *pytest_there],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert done.returncode == 0, done.stdout
