"""Which pods may be throttled, and which must run in step. Adapter and nodes share these rules.

Offers count on a pod's throttle, so nothing that happens to a pod may end it: it stays slow while
it starts, restarts, and is deleted or evicted. Kubernetes times all of those, and lets nobody add
time to a pod that exists. So an admission policy adds it when the pod is created, and `objection`
accepts only a pod that has enough. It never looks at a pod's status.
"""

import math
import zlib

from wattlease.kube.objects import ContainerProbe, Pod, PodContainer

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
GRACE_KEY = f"{OUR_KEYS}grace-s"
"""The running time that a pod needs to end in. An admission policy moves a new pod's grace period
to this annotation, and gives it one that is long enough for as much work when throttled."""
START_KEY = f"{OUR_KEYS}start-s"
"""The running time that its containers need to start in. The same policy lengthens their probes."""
PROBE_KEY = f"{OUR_KEYS}probe-s"
"""The running time that it needs to answer a probe in. The same policy lengthens their timeouts."""
DEADLINE_KEY = f"{OUR_KEYS}deadline-s"
"""The deadline that it asked for. A policy has lengthened its own, so that it outlasts any cap."""
AT_ONCE_S = 1
"""A grace period of no more than this is how Kubernetes is told not to wait for a save."""
STALL_S = 0.1
"""The longest that the throttle holds a pod still."""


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


def objection(pod: Pod, least_run: float, kubelet_grace_s: int | None = None) -> str | None:
    """Why this pod may never be throttled to this share, if there is a reason.

    `kubelet_grace_s` is the most that its kubelet gives a pod which it ends by itself.
    """
    if is_system_pod(pod):
        return "it is a system pod"
    if pod.spec.active_deadline_seconds is not None:
        return "its own activeDeadlineSeconds cannot be raised"
    if not _annotations_allow(pod.metadata.annotations, least_run):
        return "its annotations do not allow this share"
    grace_s = least_grace_s(pod, least_run) if _grace_s(pod) > AT_ONCE_S else 0
    if cuts_short(_grace_s(pod), grace_s):
        return f"to save at that share when it is deleted, it needs a grace period of {grace_s} s"
    if cuts_short(kubelet_grace_s, grace_s):
        return (
            f"to save at that share when its kubelet ends it, it needs kubelet_grace_s = {grace_s}"
        )
    for container, _ in pod.lasting:
        if lack := _probes_lack(pod, container, least_run, grace_s) or _start_lack(
            pod, container, least_run
        ):
            return f"a probe of {container.name} needs {lack}"
    return None


def has_bare_deadline(pod: Pod) -> bool:
    """Whether even a cap could get it killed by its own `activeDeadlineSeconds`."""
    return bool(pod.spec.active_deadline_seconds) and DEADLINE_KEY not in pod.metadata.annotations


def cuts_short(given_s: float | None, needed_s: float) -> bool:
    """Whether a grace period asks for a save, and leaves too little time for it."""
    return given_s is not None and AT_ONCE_S < given_s < needed_s


def _probes_lack(pod: Pod, container: PodContainer, least_run: float, grace_s: int) -> str | None:
    probes = container.liveness_probe, container.readiness_probe, container.startup_probe
    for probe in filter(None, probes):
        if probe.timeout_seconds < (needed_s := _least_timeout_s(pod, probe, least_run)):
            return f"timeoutSeconds: {needed_s}"
        if cuts_short(probe.termination_grace_period_seconds, grace_s):
            return f"terminationGracePeriodSeconds: {grace_s}"
    return None


def _start_lack(pod: Pod, container: PodContainer, least_run: float) -> str | None:
    """A startup probe times each start of its container. With none, the liveness probe does."""
    if (probe := container.startup_probe or container.liveness_probe) is None:
        return None
    # The first try comes at any moment of the first period, so only the other periods are sure.
    at_best_s = probe.initial_delay_seconds + probe.period_seconds * probe.failure_threshold
    needed_s = _throttled_s(_annotated_s(pod, START_KEY, at_best_s), least_run)
    if at_best_s - probe.period_seconds < needed_s:
        return f"to allow {needed_s} s for a throttled start"
    return None


def _grace_s(pod: Pod) -> int:
    """Whoever deletes a pod can name another period than its own."""
    given_s = pod.metadata.deletion_grace_period_seconds
    return pod.spec.termination_grace_period_seconds if given_s is None else given_s


def least_grace_s(pod: Pod, least_run: float) -> int:
    """The grace period that gives it its time to save."""
    saving_s = _annotated_s(pod, GRACE_KEY, pod.spec.termination_grace_period_seconds)
    return _throttled_s(saving_s, least_run)


def _annotated_s(pod: Pod, key: str, if_unsaid_s: int) -> int:
    said = pod.metadata.annotations.get(key, "")
    return int(said) if said.isascii() and said.isdigit() and len(said) < 10 else if_unsaid_s


def _throttled_s(running_s: int, least_run: float) -> int:
    return math.ceil(running_s / least_run + STALL_S)


def _least_timeout_s(pod: Pod, probe: ContainerProbe, least_run: float) -> int:
    """The kernel answers a TCP probe. Any other may need all of the time that it asked for."""
    if probe.tcp_socket is not None:
        return 0
    return _throttled_s(_annotated_s(pod, PROBE_KEY, probe.timeout_seconds), least_run)


def _annotations_allow(annotations: dict[str, str], least_run: float) -> bool:
    """One that cannot be read allows nothing, since its writer may have meant `never`."""
    try:
        wished = float(annotations.get(f"{OUR_KEYS}least-run", 0))
        stall_s = float(annotations.get(f"{OUR_KEYS}longest-stall-s", math.inf))
    except ValueError:
        return False
    gentle = least_run >= wished and stall_s >= STALL_S
    return gentle and annotations.get(f"{OUR_KEYS}pause", "slice") in ("slice", "freeze")


def has_begun(pod: Pod) -> bool:
    """Whether each of its containers has started at least once."""
    return all(x.started or x.state.terminated or x.last_state.terminated for _, x in pod.lasting)
