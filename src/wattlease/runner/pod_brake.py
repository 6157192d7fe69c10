"""How a slicer chooses the pods to slow, and stops and continues them.

Each slicer watches the node's pods by itself. So a new pod is slowed, or spared, even if the
adapter, the leader and the agent are dead.
"""

import os
import threading
from collections.abc import Callable, Collection
from pathlib import Path

from wattlease.kube.client import LIVE_PODS, KubeApi, Mirror
from wattlease.kube.objects import Pod
from wattlease.kube.pods import gang_of, objection
from wattlease.runner.brakes import Brake
from wattlease.runner.cpu_cgroups import CpuCgroup
from wattlease.runner.folders import RankFolder
from wattlease.runner.groups import set_frozen
from wattlease.runner.kubelet_grace import kubelet_objection, running_kubelets
from wattlease.runner.pods import NodePods

KUBELET_AGAIN_S = 1.0
"""How often a node that may not slice looks again at its kubelet and at the site's setting."""
KUBELET_RECHECK_S = 5.0
"""The same for a node that may. A kubelet can be restarted with other settings at any time."""
UNREAD = "the kubelet's settings have yet to be read"


class PodBrake(Brake):
    """Works out at every look which pods may be stopped, and thaws all others."""

    def __init__(
        self,
        pods: NodePods,
        folder: RankFolder,
        node: str,
        least_run: float,
        kubelets: Callable[[], list[Path]] = running_kubelets,
    ) -> None:
        self._pods, self._folder, self._least_run = pods, folder, least_run
        api, fields = KubeApi(Path(pods.access.kubeconfig)), f"spec.nodeName={node},{LIVE_PODS}"
        self._mirror = Mirror(api, "/api/v1/pods", Pod, fields)
        self._mirror.follow()
        self._may_be_frozen = True
        """At first, an earlier slicer may have left them so."""
        self._complaint = ""
        self._chosen: set[str] = set()
        self._doubt: str | None = UNREAD
        self._closed = threading.Event()
        threading.Thread(target=self._check_kubelet, args=(kubelets,), daemon=True).start()

    def hold(self, stopped: bool, sliced: bool) -> bool:
        if not (sliced or self._may_be_frozen):
            return False
        cgroups = self._pods.cgroups()
        chosen = self._choose(cgroups) if sliced else set()
        if not stopped or chosen or self._has_heard():
            for uid, path in cgroups.items():
                set_frozen(path, "1" if stopped and uid in chosen else "0")
        self._may_be_frozen = stopped
        return bool(chosen)

    def cpu_cgroups(self) -> list[CpuCgroup] | None:
        """Those of the pods that may be slowed. None if some of them can take no quota."""
        by_pod = self._pods.cpu_cgroups()
        chosen = self._choose(by_pod)
        if not (chosen or self._has_heard()):
            raise BlockingIOError("the node's pods are not yet known")
        cgroups = [cgroup for uid in chosen for cgroup in by_pod[uid]]
        lacking = (x for x in cgroups if not x.takes_a_quota() and os.path.exists(x.path))
        return None if any(lacking) or not by_pod else cgroups

    def is_hindered(self, needs_slices: bool) -> bool:
        return bool(self._doubt) or (needs_slices and not self._pods.has_freezer)

    def _has_heard(self) -> bool:
        """A slicer that has just started knows of no pod, and must not undo its twin's work."""
        return bool(self._mirror.items()) and self._doubt != UNREAD

    def _choose(self, uids: Collection[str]) -> set[str]:
        chosen = self._chosen = self._sliceable(uids)
        if not chosen:
            self._complain(uids)
        return chosen

    def close(self) -> None:
        self._mirror.close()
        self._closed.set()

    def _check_kubelet(self, kubelets: Callable[[], list[Path]]) -> None:
        """Once it has passed, a kubelet that is only restarting raises no doubt."""
        while True:
            if tenants := self._folder.read_tenants():
                has_passed = self._doubt is None
                self._doubt = kubelet_objection(kubelets(), tenants.kubelet_grace_s, has_passed)
            if self._closed.wait(KUBELET_AGAIN_S if self._doubt else KUBELET_RECHECK_S):
                return

    def _sliceable(self, cgroups: Collection[str]) -> set[str]:
        """A node that is cut off, or whose login is refused, goes by what it last heard."""
        if self._doubt or (tenants := self._folder.read_tenants()) is None:
            return set()
        pods = self._mirror.items()
        # A pod that is deleted by force runs on for a moment after the API server has forgotten it.
        forgotten = self._chosen.intersection(cgroups) - {pod.metadata.uid for pod in pods}
        return forgotten | {
            pod.metadata.uid
            for pod in pods
            if pod.metadata.uid in cgroups
            and pod.metadata.namespace in tenants.sliced
            and gang_of(pod) not in tenants.left_alone
            and objection(pod, self._least_run, tenants.kubelet_grace_s) is None
        }

    def _complain(self, cgroups: Collection[str]) -> None:
        lack = "no pod here allows it now" if cgroups else "no pod has a usable cgroup here"
        if (why := str(self._doubt or self._mirror.fault or lack)) != self._complaint:
            self._complaint = why
            # In a thread, since the log is on a disk that may hang.
            note = f"cannot throttle: {why}"
            threading.Thread(target=self._folder.note, args=(note,), daemon=True).start()
