"""How long this node's kubelet lets a pod save, when it ends the pod by itself.

By default a kubelet gives no time at all, so slices take none away. It can be set to give some, in
a soft eviction or while the node shuts down. That time overrides the pod's own grace period, and
the pod stays sliced through it, so it has to be known before any pod is sliced.
"""

import os
import re
from itertools import pairwise
from pathlib import Path
from typing import Any

import yaml

from wattlease.kube.pods import AT_ONCE_S
from wattlease.runner import procfs

_UNITS_S = {"h": 3600, "m": 60, "s": 1, "ms": 0.001}


def running_kubelets() -> list[Path]:
    """Their folders in /proc. Any user can give a process that name, so only root's count."""
    named = (each.pid for each in procfs.everything() if each.name == "kubelet")
    return [Path(f"/proc/{x}") for x in named if procfs.status(x).get("Uid", [""])[0] == "0"]


def kubelet_objection(
    kubelets: list[Path], declared_s: int | None, has_passed: bool = False
) -> str | None:
    """Why no pod here may be sliced, if the site's `kubelet_grace_s` is not true of this node."""
    try:
        graces_s = [grace_s for each in kubelets for grace_s in _graces_s(_settings(each))]
        unknown = None if kubelets else "no process here is called kubelet"
    except (OSError, ValueError, TypeError, LookupError, yaml.YAMLError) as error:
        graces_s, unknown = [], f"the kubelet's settings cannot be read ({error})"
    if unknown and declared_s is None and not has_passed:
        return f"{unknown}, so set kubelet_grace_s under [kubernetes]"
    least_s = min((each for each in graces_s if each > AT_ONCE_S), default=None)
    if least_s is None or (declared_s is not None and AT_ONCE_S < declared_s <= least_s):
        return None
    return f"the kubelet ends pods within {least_s} s, so set kubelet_grace_s = {least_s}"


def _settings(kubelet: Path) -> dict[str, Any]:
    """Its main file, then its drop-in files, then its flags. Each overrides those before it."""
    words = re.split("[\0=]", os.fsdecode((kubelet / "cmdline").read_bytes()))
    flags = dict(pairwise(words))

    def as_it_sees(path: str) -> Path:
        return kubelet / ("root" if path.startswith("/") else "cwd") / path.lstrip("/")

    files = [as_it_sees(flags["--config"])] if flags.get("--config") else []
    if folder := flags.get("--config-dir"):
        files += sorted(as_it_sees(folder).rglob("*.conf"))
    settings: dict[str, Any] = {}
    for file in files:
        settings |= yaml.safe_load(file.read_bytes().expandtabs()) or {}  # JSON may have tabs.
    if given := flags.get("--eviction-max-pod-grace-period"):
        settings["evictionMaxPodGracePeriod"] = given
    return settings


def _graces_s(settings: dict[str, Any]) -> list[int]:
    by_priority = settings.get("shutdownGracePeriodByPodPriority") or ()
    shutdown_s = _duration_s(settings.get("shutdownGracePeriod"))
    return [
        int(settings.get("evictionMaxPodGracePeriod") or 0),
        shutdown_s - _duration_s(settings.get("shutdownGracePeriodCriticalPods")),
        *(int(each["shutdownGracePeriodSeconds"]) for each in by_priority),
    ]


def _duration_s(text: object) -> int:
    """Such as `2m30s`."""
    parts = re.findall(r"([\d.]+)(ms|h|m|s)", str(text))
    return int(sum(float(number) * _UNITS_S[unit] for number, unit in parts))
