"""The pods on this server. Kubernetes owns them: we only slow their cgroups."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from wattlease.runner import procfs
from wattlease.runner.cpu_cgroups import CpuCgroup, CpuHierarchy
from wattlease.runner.folders import PodAccess
from wattlease.runner.groups import Group, cgroup_parent, set_frozen

_POD_CGROUP = re.compile(r"pod([0-9a-f_-]{36})(\.slice)?$")
"""The systemd driver writes the uid with underscores, and adds the suffix."""
_CLASS_CGROUP = re.compile(r"(kubepods|burstable|besteffort)(\.slice)?$")


def _pod_cgroups(folder: Path) -> Iterator[tuple[str, Path]]:
    with suppress(FileNotFoundError):
        for name in os.listdir(folder):
            if found := _POD_CGROUP.search(name):
                yield found[1].replace("_", "-"), folder / name
            elif _CLASS_CGROUP.search(name):
                yield from _pod_cgroups(folder / name)


def _takers(pod: CpuCgroup) -> list[CpuCgroup]:
    """In v1 no cgroup may have a higher quota than its parent, so a container could not start."""
    if not pod.is_v1:
        return [pod]
    return [pod.child(each.parent.name) for each in Path(pod.path).glob("*/cpu.stat")]


class NodePods(Group):
    """Only cgroup v2 is used for slices. A pod that v1 has frozen cannot even be killed."""

    def __init__(self, access: PodAccess) -> None:
        self.access = access
        mounts = procfs.mount_table()
        self._root = cgroup_parent(mounts, f"0::/{access.cgroup_root.strip('/')}")
        self._cpu_root = CpuHierarchy(mounts).cgroup_at(access.cgroup_root)

    @property
    def has_freezer(self) -> bool:
        return self._root is not None

    def cgroups(self) -> dict[str, Path]:
        """By the pod's uid."""
        return dict(_pod_cgroups(self._root)) if self._root else {}

    def cpu_cgroups(self) -> dict[str, list[CpuCgroup]]:
        """Those that should take each pod's quota, by its uid."""
        if (root := self._cpu_root) is None:
            return {}
        found = _pod_cgroups(Path(root.path))
        return {uid: _takers(root.child(path.relative_to(root.path))) for uid, path in found}

    def alive(self) -> bool:
        """Only the adapter can say that the node has no more pods."""
        return True

    def freeze(self) -> bool:
        """Pods are only ever throttled, since a frozen one would fail its probes."""
        return False

    def thaw(self) -> None:
        for path in self.cgroups().values():
            set_frozen(path, "0")

    def end(self) -> bool:
        return True
