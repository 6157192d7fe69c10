"""How a slicer stops and continues pods.

Each slicer watches the node's pods by itself. So a new pod is sliced, or spared, even if the
adapter, the leader and the agent are dead.
"""

import threading
from collections.abc import Callable
from pathlib import Path

from wattlease.kube.client import LIVE_PODS, KubeApi, Mirror
from wattlease.kube.objects import Pod
from wattlease.kube.pods import gang_of, objection
from wattlease.model.slices import Pattern
from wattlease.runner.folders import RankFolder
from wattlease.runner.groups import set_frozen
from wattlease.runner.kubelet_grace import kubelet_objection, running_kubelets
from wattlease.runner.pods import NodePods

KUBELET_AGAIN_S = 1.0
"""How often a node that may not slice looks again at its kubelet and at the site's setting."""
KUBELET_RECHECK_S = 5.0
"""The same for a node that may. A kubelet can be restarted with other settings at any time."""


class PodBrake:
    """Works out at every look which pods may be stopped, and thaws all others."""

    def __init__(
        self,
        pods: NodePods,
        folder: RankFolder,
        node: str,
        pattern: Pattern,
        kubelets: Callable[[], list[Path]] = running_kubelets,
    ) -> None:
        self._pods, self._folder, self._pattern = pods, folder, pattern
        api, fields = KubeApi(Path(pods.access.kubeconfig)), f"spec.nodeName={node},{LIVE_PODS}"
        self._mirror = Mirror(api, "/api/v1/pods", Pod, fields)
        self._mirror.follow()
        self._may_be_frozen = True
        """At first, an earlier slicer may have left them so."""
        self._complaint = ""
        self._chosen: set[str] = set()
        self._doubt: str | None = "the kubelet's settings have yet to be read"
        self._closed = threading.Event()
        threading.Thread(target=self._check_kubelet, args=(kubelets,), daemon=True).start()

    def hold(self, stopped: bool, paused: bool) -> bool:
        if not (paused or self._may_be_frozen):
            return False
        cgroups = self._pods.cgroups()
        chosen = self._chosen = self._sliceable(cgroups) if paused else set()
        # A slicer that has just started knows of no pod, and must not undo its twin's stop.
        if not stopped or chosen or (self._mirror.items() and not self._doubt):
            for uid, path in cgroups.items():
                set_frozen(path, "1" if stopped and uid in chosen else "0")
        self._may_be_frozen = stopped
        if paused and not chosen:
            self._complain(cgroups)
        return bool(chosen)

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

    def _sliceable(self, cgroups: dict[str, Path]) -> set[str]:
        """A node that is cut off, or whose login is refused, goes by what it last heard."""
        if self._doubt or (tenants := self._folder.read_tenants()) is None:
            return set()
        pods = self._mirror.items()
        # A pod that is deleted by force runs on for a moment after the API server has forgotten it.
        forgotten = (self._chosen & cgroups.keys()) - {pod.metadata.uid for pod in pods}
        return forgotten | {
            pod.metadata.uid
            for pod in pods
            if pod.metadata.uid in cgroups
            and pod.metadata.namespace in tenants.sliced
            and gang_of(pod) not in tenants.left_alone
            and objection(pod, self._pattern, tenants.kubelet_grace_s) is None
        }

    def _complain(self, cgroups: dict[str, Path]) -> None:
        lack = "no pod here allows it now" if cgroups else "no pod has a cgroup v2 here"
        if (why := str(self._doubt or self._mirror.fault or lack)) != self._complaint:
            self._complaint = why
            # In a thread, since the log is on a disk that may hang.
            note = f"cannot slice: {why}"
            threading.Thread(target=self._folder.note, args=(note,), daemon=True).start()
