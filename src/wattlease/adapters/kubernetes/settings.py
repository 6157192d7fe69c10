"""The site file's `[kubernetes]` table, and the annotations by which a pod departs from it."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct, field

from wattlease.adapters.common.rules import Rule, Weight, check_workloads
from wattlease.config.sitefile import section
from wattlease.kube.pods import DEADLINE_KEY, GRACE_KEY, OUR_KEYS, PROBE_KEY, START_KEY
from wattlease.model.schedulers import POLL_S, servers_of
from wattlease.model.site import Site

HOME = "wattlease"
"""The namespace of the manifests in `deploy/kubernetes`."""

Namespace = Annotated[str, Meta(pattern=r"^[a-z0-9]([-a-z0-9]{0,61}[a-z0-9])?\Z")]


class KubernetesSettings(Struct, frozen=True, forbid_unknown_fields=True):
    namespaces: dict[Namespace, Rule] = field(default_factory=dict)
    """Those that opt in. No pod of any other is throttled."""
    ungated: tuple[Namespace, ...] | Literal["others"] = ()
    """Those whose pods start with no grant, and so may take power that has been promised."""
    default: Rule = Rule()
    max_annotation_weight: Weight | None = None
    """Users write annotations. Unless this is set, one can only lower its pod's weight."""
    turnover: Annotated[float, Meta(ge=0, le=1)] = 0.05
    """The share of each node's draw that offers set aside for system pods, and for pods that
    allow no slices and that the adapter has yet to report."""
    kubelet_grace_s: Annotated[int, Meta(ge=0, le=1 << 31)] | None = None
    """The time that kubelets give a pod in a soft eviction or a shutdown. By default they give
    none. A node whose kubelet gives some slices no pod until this says how much."""
    poll_s: Annotated[float, Meta(ge=0.1, le=30)] = POLL_S
    servers: str | None = None
    """Host ranges. By default it has every server that the other scheduler's table leaves."""

    def gates(self, namespace: str) -> bool:
        """The policies in `gate.yaml` say the same, from the two lists that they are given."""
        spared = self.ungated == "others" or namespace in self.ungated or _is_system(namespace)
        return namespace in self.namespaces or not spared


def _is_system(namespace: str) -> bool:
    return namespace == HOME or namespace.startswith("kube-")


def kubernetes_settings(site: Site) -> KubernetesSettings:
    settings = section(site, "kubernetes", KubernetesSettings) or KubernetesSettings()
    servers_of(site, "kubernetes")
    for name in settings.namespaces:
        if _is_system(name):
            raise ValueError(f"kubernetes.namespaces.{name}: a system namespace cannot opt in")
        if settings.ungated != "others" and name in settings.ungated:
            raise ValueError(f"kubernetes.ungated: {name} has opted in, so its pods need grants")
    rules = {f"kubernetes.namespaces.{name}": rule for name, rule in settings.namespaces.items()}
    check_workloads({"kubernetes.default": settings.default, **rules}, site)
    return settings


def read_annotations(annotations: dict[str, str], site: Site) -> Rule:
    """Such as `wattlease/least-run: "0.5"`. Raises `ValueError`."""
    ours = {
        key.removeprefix(OUR_KEYS).replace("-", "_"): value
        for key, value in annotations.items()
        if key.startswith(OUR_KEYS)
        and key not in (f"{OUR_KEYS}gang", DEADLINE_KEY, GRACE_KEY, PROBE_KEY, START_KEY)
    }
    return msgspec.convert(ours, Rule, strict=False).checked(site) if ours else Rule()
