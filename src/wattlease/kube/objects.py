"""The few fields of Kubernetes objects that we read. All others are skipped as they are parsed."""

from msgspec import Struct

_SUFFIXES = {"n": 1e-9, "u": 1e-6, "m": 1e-3, "k": 1e3, "M": 1e6, "Ki": 2**10, "Mi": 2**20}


class _Fields(Struct, frozen=True, rename="camel", gc=False):
    pass


class Present(_Fields, frozen=True):
    """An object of which it only matters that it is there."""


class OwnerReference(_Fields, frozen=True):
    kind: str
    name: str
    uid: str
    controller: bool = False
    api_version: str = ""


class Metadata(_Fields, frozen=True):
    name: str = ""
    namespace: str = ""
    uid: str = ""
    resource_version: str = ""
    creation_timestamp: str | None = None
    deletion_timestamp: str | None = None
    deletion_grace_period_seconds: int | None = None
    labels: dict[str, str] = {}
    annotations: dict[str, str] = {}
    owner_references: tuple[OwnerReference, ...] = ()


class KubeObject(_Fields, frozen=True):
    metadata: Metadata

    @property
    def owner(self) -> OwnerReference | None:
        return next((each for each in self.metadata.owner_references if each.controller), None)


class ContainerProbe(_Fields, frozen=True):
    exec: Present | None = None
    tcp_socket: Present | None = None
    initial_delay_seconds: int = 0
    timeout_seconds: int = 1
    period_seconds: int = 10
    failure_threshold: int = 3
    termination_grace_period_seconds: int | None = None


class ContainerResources(_Fields, frozen=True):
    requests: dict[str, str] = {}
    limits: dict[str, str] = {}


class PodContainer(_Fields, frozen=True):
    name: str
    resources: ContainerResources = ContainerResources()
    restart_policy: str = ""
    liveness_probe: ContainerProbe | None = None
    readiness_probe: ContainerProbe | None = None
    startup_probe: ContainerProbe | None = None


class SchedulingGate(_Fields, frozen=True):
    name: str


class NodeRequirement(_Fields, frozen=True):
    key: str
    operator: str
    values: tuple[str, ...] = ()


class NodeTerm(_Fields, frozen=True):
    match_expressions: tuple[NodeRequirement, ...] = ()
    match_fields: tuple[NodeRequirement, ...] = ()


class NodeTerms(_Fields, frozen=True):
    node_selector_terms: tuple[NodeTerm, ...] = ()


class NodeAffinity(_Fields, frozen=True):
    required_during_scheduling_ignored_during_execution: NodeTerms = NodeTerms()


class PodAffinities(_Fields, frozen=True):
    node_affinity: NodeAffinity = NodeAffinity()


class PodSpec(_Fields, frozen=True):
    node_name: str = ""
    node_selector: dict[str, str] = {}
    affinity: PodAffinities = PodAffinities()
    resource_claims: tuple[Present, ...] = ()
    containers: tuple[PodContainer, ...] = ()
    init_containers: tuple[PodContainer, ...] = ()
    active_deadline_seconds: int | None = None
    termination_grace_period_seconds: int = 30
    priority_class_name: str = ""
    scheduling_gates: tuple[SchedulingGate, ...] = ()


class ContainerState(_Fields, frozen=True):
    terminated: Present | None = None


class ContainerStatus(_Fields, frozen=True):
    name: str
    started: bool | None = None
    state: ContainerState = ContainerState()
    last_state: ContainerState = ContainerState()


class PodCondition(_Fields, frozen=True):
    type: str
    status: str
    reason: str = ""


class PodStatus(_Fields, frozen=True):
    phase: str = "Pending"
    conditions: tuple[PodCondition, ...] = ()
    container_statuses: tuple[ContainerStatus, ...] = ()
    init_container_statuses: tuple[ContainerStatus, ...] = ()


class Pod(KubeObject, frozen=True):
    spec: PodSpec = PodSpec()
    status: PodStatus = PodStatus()

    @property
    def lasting(self) -> list[tuple[PodContainer, ContainerStatus]]:
        """The containers that run for as long as it does, sidecars too, each with its status."""
        spec, status = self.spec, self.status
        sidecars = (each for each in spec.init_containers if each.restart_policy == "Always")
        named = {x.name: x for x in (*status.container_statuses, *status.init_container_statuses)}
        containers = *spec.containers, *sidecars
        return [(x, named.get(x.name) or ContainerStatus(x.name)) for x in containers]


class BatchJobSpec(_Fields, frozen=True):
    active_deadline_seconds: int | None = None


class BatchJob(KubeObject, frozen=True):
    spec: BatchJobSpec = BatchJobSpec()


class CronJobSpec(_Fields, frozen=True):
    concurrency_policy: str = "Allow"


class CronJob(KubeObject, frozen=True):
    spec: CronJobSpec = CronJobSpec()


class KubeNodeStatus(_Fields, frozen=True):
    allocatable: dict[str, str] = {}


class KubeNode(KubeObject, frozen=True):
    status: KubeNodeStatus = KubeNodeStatus()


class ConfigMap(KubeObject, frozen=True):
    data: dict[str, str] = {}


def quantity(text: str) -> float:
    """A number of CPUs or GPUs, such as `500m`. One too large to be meant is taken as endless."""
    number = text.rstrip("numkMGTPEKi")
    try:
        return float(number) * (_SUFFIXES[text[len(number) :]] if number != text else 1.0)
    except (KeyError, ValueError):
        return float("inf")
