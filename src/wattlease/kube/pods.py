"""Which pods may be sliced, and which must run in step. Adapter and nodes share these rules."""

import math
import zlib

from wattlease.kube.objects import ContainerProbe, Pod
from wattlease.model.slices import Pattern

PREFIX = "kubernetes:"
"""Begins the `external` of each node's job."""
OUR_KEYS = "wattlease/"
GANG_KEYS = (
    f"{OUR_KEYS}gang",
    "kueue.x-k8s.io/pod-group-name",
    "jobset.sigs.k8s.io/jobset-name",
    "training.kubeflow.org/job-name",
    "scheduling.k8s.io/group-name",
    "volcano.sh/job-name",
    "kueue.x-k8s.io/workload",
)
"""Labels or annotations. The first that a pod has names its gang."""
NO_GANG = "none"
GANG_CHARS = 100
ANSWER_S = 1.0
"""The running time that a probe is taken to need: all of Kubernetes' default timeout."""


def gang_of(pod: Pod) -> str:
    """A Deployment's pods are independent. Those of any other owner may wait for each other."""
    metadata, owner = pod.metadata, pod.owner
    keyed = metadata.labels | metadata.annotations
    name = next((keyed[key] for key in GANG_KEYS if keyed.get(key)), None)
    if name is None and owner and owner.kind != "ReplicaSet":
        name = f"{owner.kind}/{owner.name}"
    if name is None or name == NO_GANG:
        name = f"Pod/{metadata.name}"
    if len(name) > GANG_CHARS or not name.isprintable():
        name = f"{zlib.crc32(name.encode(errors='replace')):08x}"
    return f"{metadata.namespace}/{name}"


def is_system_pod(pod: Pod) -> bool:
    owner = pod.owner
    return (
        pod.metadata.namespace.startswith("kube-")
        or pod.spec.priority_class_name.startswith("system-")
        or (owner is not None and owner.kind in ("DaemonSet", "Node"))
    )


def objection(pod: Pod, pattern: Pattern) -> str | None:
    """Why this pod may never be sliced by this pattern, if there is a reason."""
    if is_system_pod(pod):
        return "it is a system pod"
    if pod.spec.active_deadline_seconds is not None:
        return "its own activeDeadlineSeconds cannot be raised"
    if not _annotations_allow(pod.metadata.annotations, pattern):
        return "its annotations do not allow these slices"
    for container, _ in pod.lasting:
        for probe in filter(None, (container.liveness_probe, container.readiness_probe)):
            if probe.timeout_seconds < (needed_s := least_timeout_s(probe, pattern)):
                return f"a probe of {container.name} needs timeoutSeconds: {needed_s}"
    return None


def least_timeout_s(probe: ContainerProbe, pattern: Pattern) -> int:
    """The kernel answers a TCP probe. A command is sliced too, and so takes several periods."""
    if probe.tcp_socket is not None:
        return 0
    answer_s = ANSWER_S if probe.exec is None else ANSWER_S / pattern.duty
    return math.ceil(pattern.period_s - pattern.run_s + answer_s)


def _annotations_allow(annotations: dict[str, str], pattern: Pattern) -> bool:
    """One that cannot be read allows nothing, since its writer may have meant `never`."""
    try:
        least_run = float(annotations.get(f"{OUR_KEYS}least-run", 0))
        stall_s = float(annotations.get(f"{OUR_KEYS}longest-stall-s", math.inf))
    except ValueError:
        return False
    gentle = pattern.duty >= least_run and pattern.period_s - pattern.run_s <= stall_s
    return gentle and annotations.get(f"{OUR_KEYS}pause", "slice") in ("slice", "freeze")


def is_ending(pod: Pod) -> bool:
    """Its grace period is running, or is about to."""
    evicted = any(
        x.type == "DisruptionTarget" and x.status == "True" for x in pod.status.conditions
    )
    return evicted or pod.metadata.deletion_timestamp is not None


def steady_from(pod: Pod) -> float:
    """The Unix time from which it is neither starting nor ending. Infinite if that is not in sight.

    A liveness probe with no startup probe gives a container a fixed time to start in.
    """
    since = math.inf if is_ending(pod) else 0.0
    for container, status in pod.lasting:
        running, probe = status.state.running, container.liveness_probe
        if not (running and running.started_at and status.started and status.ready):
            return math.inf
        if probe and not container.startup_probe:
            start_s = probe.initial_delay_seconds + probe.period_seconds * probe.failure_threshold
            since = max(since, running.started_at.timestamp() + start_s)
    return since
