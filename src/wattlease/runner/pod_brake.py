"""How a slicer stops and continues pods.

Each slicer watches the node's pods by itself. So a container that restarts against a probe does so
at full speed, even if the adapter, the leader and the agent are dead.
"""

import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from wattlease.kube.client import LIVE_PODS, KubeApi, KubeRefusalError, Mirror
from wattlease.kube.objects import Pod
from wattlease.kube.pods import gang_of, objection, starts_against_a_probe, steady_from
from wattlease.model.slices import Pattern
from wattlease.runner.folders import RankFolder
from wattlease.runner.groups import set_frozen
from wattlease.runner.pods import NodePods


class PodBrake:
    """Works out at every look which pods may be stopped, and thaws all others."""

    def __init__(self, pods: NodePods, folder: RankFolder, node: str, pattern: Pattern) -> None:
        self._pods, self._folder, self._pattern = pods, folder, pattern
        api, fields = KubeApi(Path(pods.access.kubeconfig)), f"spec.nodeName={node},{LIVE_PODS}"
        self._mirror = Mirror(api, "/api/v1/pods", Pod, fields)
        self._mirror.follow()
        self._may_be_frozen = True
        """At first, an earlier slicer may have left them so."""
        self._complaint = ""
        self._chosen: set[str] = set()

    def hold(self, stopped: bool, paused: bool) -> bool:
        if not (paused or self._may_be_frozen):
            return False
        cgroups = self._pods.cgroups()
        chosen = self._chosen = self._sliceable(cgroups) if paused else set()
        # A slicer that has just started knows of no pod, and must not undo its twin's stop.
        if not stopped or chosen or self._mirror.items():
            for uid, path in cgroups.items():
                set_frozen(path, "1" if stopped and uid in chosen else "0")
        self._may_be_frozen = stopped
        if paused and not chosen:
            self._complain(cgroups)
        return bool(chosen)

    def close(self) -> None:
        self._mirror.close()

    def _sliceable(self, cgroups: dict[str, Path]) -> set[str]:
        """A node that is cut off goes by what it last heard, and so does its kubelet."""
        tenants, fault, now = self._folder.read_tenants(), self._mirror.fault, time.time()
        if tenants is None or (isinstance(fault, KubeRefusalError) and fault.status in (401, 403)):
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
            and steady_from(pod) <= now
            and objection(pod, self._pattern) is None
            and (
                not starts_against_a_probe(pod)
                or _has_its_containers(pod, cgroups.get(pod.metadata.uid))
            )
        }

    def _complain(self, cgroups: dict[str, Path]) -> None:
        lack = "no pod here allows it now" if cgroups else "no pod has a cgroup v2 here"
        if (why := str(self._mirror.fault or lack)) != self._complaint:
            self._complaint = why
            # In a thread, since the log is on a disk that may hang.
            note = f"cannot slice: {why}"
            threading.Thread(target=self._folder.note, args=(note,), daemon=True).start()


def _has_its_containers(pod: Pod, cgroup: Path | None) -> bool:
    """If one has gone, another is starting in its place, whatever the API server last said."""
    with suppress(FileNotFoundError):
        children = " ".join(os.listdir(cgroup)) if cgroup else ""
        ids = [status.container_id.rpartition("/")[2] for _, status in pod.lasting]
        return all(id and id in children for id in ids)
    return False
