"""Which pods may be sliced, and which must run in step. Adapter and nodes share these rules."""

import math
import zlib

from wattlease.kube.objects import ContainerProbe, ContainerStatus, Pod, PodCondition, PodContainer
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
GRACE_KEY = f"{OUR_KEYS}grace-s"
"""The running time that a pod needs to end in. An admission policy moves a new pod's grace period
to this annotation, and gives it one that is long enough for as much running time in slices."""
AT_ONCE_S = 1
"""A grace period of no more than this is how Kubernetes is told not to wait for a save."""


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
    if AT_ONCE_S < _grace_s(pod) < (needed_s := least_grace_s(pod, pattern)):
        return f"to save in slices when it is deleted, it needs a grace period of {needed_s} s"
    for container, _ in pod.lasting:
        for probe in filter(None, (container.liveness_probe, container.readiness_probe)):
            if probe.timeout_seconds < (needed_s := least_timeout_s(probe, pattern)):
                return f"a probe of {container.name} needs timeoutSeconds: {needed_s}"
    return None


def _grace_s(pod: Pod) -> int:
    """Whoever deletes a pod can name another period than its own."""
    given_s = pod.metadata.deletion_grace_period_seconds
    return pod.spec.termination_grace_period_seconds if given_s is None else given_s


def least_grace_s(pod: Pod, pattern: Pattern) -> int:
    """The grace period that gives it its time to save, even if it is deleted as a stall begins."""
    said = pod.metadata.annotations.get(GRACE_KEY, "")
    readable = said.isascii() and said.isdigit() and len(said) < 10
    saving_s = int(said) if readable else pod.spec.termination_grace_period_seconds
    return math.ceil(saving_s / pattern.duty + pattern.period_s - pattern.run_s)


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


def starts_against_a_probe(pod: Pod) -> bool:
    """Whether a container of its, if it restarted now, would be killed for starting too slowly."""
    probed = any(x.startup_probe or x.liveness_probe for x, _ in pod.lasting)
    return probed and pod.metadata.deletion_timestamp is None


def steady_from(pod: Pod) -> float:
    """The Unix time from which it may be sliced. Infinite if that is not in sight.

    Offers count on its slices, so they end only where a clock runs that nobody can put back.
    A deletion is no such case: its grace period was lengthened when it was created.
    """
    if _is_ended_by_its_kubelet(pod):
        return math.inf
    if pod.metadata.deletion_timestamp is not None:
        return 0.0
    return max((_started_by(*each) for each in pod.lasting), default=0.0)


def _is_ended_by_its_kubelet(pod: Pod) -> bool:
    """A node that is short of memory, or shutting down, gives a grace period of its own."""
    ended = PodCondition("DisruptionTarget", "True", "TerminationByKubelet")
    return ended in pod.status.conditions


def _started_by(container: PodContainer, status: ContainerStatus) -> float:
    """A first start is granted at full speed. A restart needs that only if a probe times it.

    A liveness probe with no startup probe gives a container a fixed time to start in.
    """
    running, probe = status.state.running, container.liveness_probe
    if not (probe or container.startup_probe):
        has_run = status.started or status.state.terminated or status.last_state.terminated
        return 0.0 if has_run else math.inf
    if not (running and running.started_at and status.started):
        return math.inf
    if container.startup_probe or not probe:
        return 0.0
    start_s = probe.initial_delay_seconds + probe.period_seconds * probe.failure_threshold
    return running.started_at.timestamp() + start_s
