"""The pods on this server. Kubernetes owns them: we only freeze and thaw their cgroups."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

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


class NodePods(Group):
    """Only cgroup v2 is used. A pod that v1 has frozen cannot even be killed."""

    def __init__(self, access: PodAccess) -> None:
        self.access = access
        mounts = os.fsdecode(Path("/proc/self/mounts").read_bytes())
        self._root = cgroup_parent(mounts, f"0::/{access.cgroup_root.strip('/')}")

    def cgroups(self) -> dict[str, Path]:
        """By the pod's uid."""
        return dict(_pod_cgroups(self._root)) if self._root else {}

    def alive(self) -> bool:
        """Only the adapter can say that the node has no more pods."""
        return True

    def freeze(self) -> bool:
        """Pods are only ever sliced, since a frozen one would fail its probes."""
        return False

    def thaw(self) -> None:
        for path in self.cgroups().values():
            set_frozen(path, "0")

    def end(self) -> bool:
        return True
