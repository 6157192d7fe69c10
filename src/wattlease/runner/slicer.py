"""Keeps a rank at the throttle's share: `python -m wattlease.runner.slicer`.

A job on one server gets a CPU quota. A gang, or a job that can have no quota, gets slices.
It needs no agent, and lasts as long as the rank. It keeps no state that its twin lacks: what it
does follows from the share, the pause marker and the calendar, and all of those are in memory.
"""

import os
import select
import sys
import threading
from contextlib import suppress
from os.path import exists  # Unlike `Path.exists`, it raises nothing when the disk is dead.
from pathlib import Path

import msgspec

from wattlease.runner.brakes import Brake, brake_for
from wattlease.runner.calendar import TrustedCalendar
from wattlease.runner.folders import InstanceRecord, RankFolder
from wattlease.runner.instance import group_of
from wattlease.runner.pods import NodePods
from wattlease.runner.quota_thread import FindCgroups, QuotaThread
from wattlease.runner.quotas import Quotas
from wattlease.runner.slicing import (
    FOLDER_VARIABLE,
    MEMORY_VARIABLE,
    PERIOD_S,
    Slices,
    Slicing,
    slicer_name,
)
from wattlease.runner.slurm import SlurmJob
from wattlease.system import clock
from wattlease.system.limits import raise_file_limit

BELL = 0
"""Its standard input, to which a daemon writes when it has changed the share or the marker."""
LOOK_S = 0.5
"""How soon it sees a change that nobody rang for, and replaces a twin that has died."""
NICE = -15
"""The guard's. An edge must be on time on a server whose job takes every core."""
SWITCH_S = 0.0005
"""How long an edge may wait for the interpreter while another thread searches."""


class Slicer:
    def __init__(self, slicing: Slicing, slices: Slices) -> None:
        self._slicing, self._slices, self._folder = slicing, slices, slicing.folder
        self._record = msgspec.json.decode(self._folder.record.read_bytes(), type=InstanceRecord)
        self._group = group_of(self._record, self._folder, slices.server)
        self._calendar = TrustedCalendar(
            self._folder.calendar, slices.trust_clock, slices.clock_error_s
        )
        self._share = slicing.share(if_lost=1.0)
        self._begun = self._frozen = False
        self._name = ""
        self._marker_is_wrong = threading.Event()
        self._brake, find = self._make_brake()
        self._quotas: QuotaThread | None = None
        if find and not slices.gang:
            self._quotas = QuotaThread(Quotas(self._folder.quotas), find, self._share, BELL)

    def _make_brake(self) -> tuple[Brake, FindCgroups | None]:
        """With the way to find the cgroups that could take a quota."""
        record, folder, slices = self._record, self._folder, self._slices
        if isinstance(self._group, NodePods):
            from wattlease.runner.pod_brake import PodBrake  # No other needs HTTPS or YAML.

            pods = PodBrake(self._group, folder, slices.server, slices.least_run)
            return pods, pods.cpu_cgroups
        brake = brake_for(self._group, BELL)
        # Each thread searches through an object of its own.
        if isinstance(theirs := group_of(record, folder, slices.server), SlurmJob):
            return brake, theirs.cpu_cgroups
        own = [record.cpu_cgroup] if record.cpu_cgroup else []
        return brake, own.copy if own else None

    def run(self) -> None:
        threading.Thread(target=self._keep_marking, daemon=True).start()
        attend_at = 0.0
        while not self._over():
            wait_s = self._act()
            if clock.now() >= attend_at and wait_s >= PERIOD_S / 3 and self._slicing.owns(BELL):
                attend_at = clock.now() + LOOK_S
                self._slicing.attend()
            elif select.select([BELL], [], [], wait_s)[0]:
                os.read(BELL, select.PIPE_BUF)
        if self._record.external or not self._frozen:
            self._brake.hold(stopped=False, sliced=False)
        if self._quotas and self._record.external:
            self._quotas.finish()

    def _act(self) -> float:
        """Returns the time until it must act again."""
        done = None
        # It may have been held up between deciding and acting, and so have undone its twin's edge.
        while True:
            self._read_orders()
            sliced, run_s = self._is_sliced(), self._share * PERIOD_S
            position_s = self._slices.position_s(self._calendar.offset_s() + clock.now())
            wanted = self._frozen or (sliced and position_s >= run_s), sliced
            if wanted == done:
                edge_s = run_s if position_s < run_s else PERIOD_S
                return edge_s - position_s if sliced and not self._frozen else LOOK_S
            in_hand = self._brake.hold(*wanted) and sliced
            self._note(in_hand or bool(self._quotas and self._quotas.holds))
            done = wanted

    def _read_orders(self) -> None:
        """Only a lease may raise power, so a lost file ends neither the throttle nor a freeze."""
        if self._slicing.owns(BELL):
            self._share = self._slicing.share(if_lost=self._share)
            was_paused = self._frozen and not exists(self._folder.unpaused)
            paused = was_paused or exists(self._folder.paused)
            self._frozen = paused and self._record.pause == "freeze"
        if self._quotas:
            self._quotas.follow(self._share)

    def _is_sliced(self) -> bool:
        """Doubt about the clock keeps a gang's slices from beginning, and does not end them."""
        if self._share == 1:
            return False
        if not self._slices.gang:
            return self._quotas is None or self._quotas.falls_short
        return self._begun or exists(self._slicing.gripped) or not self._calendar.in_doubt()

    def _note(self, gripped: bool) -> None:
        self._begun = gripped
        if self._name != (name := slicer_name(self._share if gripped else 1.0)):
            _name(name)
            self._name = name
        files = self._slicing.gripped, self._slicing.hindered, self._slicing.by_quota
        if self._markers() != tuple(map(exists, files)):
            self._marker_is_wrong.set()

    def _markers(self) -> tuple[bool, bool, bool]:
        hindered = self._brake.is_hindered(needs_slices=self._slices.gang)
        return self._begun, hindered, bool(self._quotas and self._quotas.could_hold)

    def _keep_marking(self) -> None:
        """In a thread, since a rename can wait seconds for a busy disk while the job is stopped."""
        while self._marker_is_wrong.wait():
            self._marker_is_wrong.clear()
            self._slicing.mark(*self._markers())

    def _over(self) -> bool:
        if not self._group.alive():
            return True
        if exists(self._folder.record) and self._slicing.owns(BELL):
            return False
        # Its files are lost. Our own job stays throttled until it is adopted again.
        relieved = not self._slicing.owns(BELL) and self._slicing.attended()
        return relieved or self._record.external is not None


def _name(name: str) -> None:
    Path("/proc/self/comm").write_text(name, "ascii")


def _take_favours() -> None:
    with suppress(OSError):  # They need root.
        os.setpriority(os.PRIO_PROCESS, 0, NICE)
    with suppress(OSError):
        Path("/proc/self/oom_score_adj").write_bytes(b"-1000")
    raise_file_limit()  # It holds one for each process.
    sys.setswitchinterval(SWITCH_S)


def _make_edges_in_real_time() -> None:
    """Only this thread. A slice can be as short as 10 ms, which is a few ticks of the scheduler."""
    with suppress(OSError):  # Its niceness must then do.
        os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))


def main() -> None:
    _take_favours()
    folder = RankFolder(Path(os.environ[FOLDER_VARIABLE]), Path(os.environ[MEMORY_VARIABLE]))
    slicing = Slicing(folder)
    try:
        if slices := slicing.read():
            slicer = Slicer(slicing, slices)
            _make_edges_in_real_time()
            slicer.run()
    except FileNotFoundError:  # The rank ended as this began.
        return
    except Exception as error:
        slicing.folder.note(f"a slicer failed: {error!r}")
        raise


if __name__ == "__main__":
    main()
