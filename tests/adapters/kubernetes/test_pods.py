"""Which pods are sliced, in step with which, and what their nodes are registered as."""

from bisect import bisect

import msgspec
import pytest
from msgspec.structs import replace

from tests.adapters.slurm.fakes import EPOCH, site_with
from wattlease.adapters.kubernetes.settings import kubernetes_settings
from wattlease.adapters.kubernetes.tenants import NodeTenants, PodReader, Processors
from wattlease.kube.logins import log_in
from wattlease.kube.objects import Pod, PodCondition
from wattlease.kube.pods import gang_of, objection
from wattlease.model.lever import LEAST_RUN
from wattlease.model.ports import SchedulerError
from wattlease.runner.pods import _pod_cgroups
from wattlease.runner.slicing import PERIOD_S

USUAL = LEAST_RUN
STARTED = "2027-01-01T00:00:00Z"
PROBED = {
    "container": {"startupProbe": {"failureThreshold": 14, "timeoutSeconds": 8}},
    "annotations": {"wattlease/start-s": "30", "wattlease/probe-s": "1"},
}
"""Kubernetes' default startup probe, as the admission policy leaves it."""
NODES = {f"g{number}": Processors(64, 8) for number in range(1, 6)}


def site_of(table):
    return replace(site_with({}), sections={"kubernetes": table})


def owned(kind, name="x"):
    return {"ownerReferences": [{"kind": kind, "name": name, "uid": name, "controller": True}]}


def pod(name="p", node="g1", gpus=1, container=(), spec=(), status=(), **metadata):
    """As the admission policy leaves it, with a grace period of 30 s lengthened for slices."""
    limits = {"cpu": "8", "nvidia.com/gpu": str(gpus)}
    main = {"name": "main", "resources": {"limits": limits, "requests": limits}} | dict(container)
    state = {"name": "main", "ready": True, "started": True} | dict(status)
    metadata["annotations"] = {"wattlease/grace-s": "30"} | metadata.get("annotations", {})
    usual = {"nodeName": node, "containers": [main], "terminationGracePeriodSeconds": 124}
    fields = {
        "metadata": {"name": name, "uid": name, "namespace": "batch"} | metadata,
        "spec": usual | dict(spec),
        "status": {"containerStatuses": [{"state": {"running": {"startedAt": STARTED}}} | state]},
    }
    return msgspec.convert(fields, Pod)


def ended_by_its_kubelet(it):
    ended = PodCondition("DisruptionTarget", "True", "TerminationByKubelet")
    return replace(it, status=replace(it.status, conditions=(ended,)))


class Registrations:
    def __init__(self, **table):
        site = site_of({"namespaces": {"batch": {"weight": 2}}} | table)
        settings = kubernetes_settings(site)
        self._reader = PodReader(site, settings, lambda *_, **__: None)
        self._tenants, self._parts = NodeTenants(site, settings), []

    def __call__(self, *pods, after_s=0, unlendable=()):
        facts, now = self._reader.read(list(pods)), EPOCH + after_s
        self._parts = self._tenants.parts(facts, NODES, unlendable, self._parts, (), now)
        return {part.servers[0]: part.spec for part in self._parts}

    @property
    def teams(self):
        return {part.servers[0]: part.teams for part in self._parts}


def test_a_nodes_teams_are_its_pods_namespaces_the_largest_first():
    registered = Registrations()
    daemon = pod("d", namespace="monitoring", **owned("DaemonSet"))
    registered(pod("a"), pod("b", gpus=4, namespace="vision"), daemon, pod("c", "g2"))
    assert registered.teams == {"g1": ("vision", "batch"), "g2": ("batch",)}


@pytest.mark.parametrize(
    "metadata",
    [
        {"labels": {"kueue.x-k8s.io/pod-group-name": "run"}},
        {"annotations": {"kueue.x-k8s.io/workload": "run"}},
        {"annotations": {"scheduling.k8s.io/group-name": "run"}},
        {"labels": {"volcano.sh/job-name": "run"}},
        {"labels": {"jobset.sigs.k8s.io/jobset-name": "run"}},
        {"labels": {"training.kubeflow.org/job-name": "run"}},
        {"annotations": {"wattlease/gang": "run"}},
    ],
)
def test_pods_of_different_owners_are_one_gang_by_their_queues_label(metadata):
    pods = pod("a", "g1", **metadata, **owned("Job", "a")), pod("b", "g5", **metadata)
    specs = Registrations()(*pods).values()
    assert {(x.external, x.tenants.in_gang) for x in specs} == {("kubernetes:@batch/run", True)}


def test_an_owners_pods_are_a_gang_unless_they_are_replicas_or_say_otherwise():
    assert gang_of(pod(**owned("Job"))) == "batch/Job/x"
    assert gang_of(pod(**owned("ReplicaSet"))) == "batch/Pod/p"
    assert gang_of(pod(annotations={"wattlease/gang": "none"}, **owned("Job"))) == "batch/Pod/p"
    assert len(gang_of(pod(annotations={"wattlease/gang": "a\n" * 500}))) < 20


@pytest.mark.parametrize("kind", ["livenessProbe", "readinessProbe", "startupProbe"])
@pytest.mark.parametrize(("action", "least_s"), [("httpGet", 5), ("grpc", 5), ("exec", 5)])
def test_a_probe_must_outlast_a_stall(kind, action, least_s):
    def probed(timeout_s, action=action):
        probe = {action: {}, "timeoutSeconds": timeout_s, "initialDelaySeconds": 124}
        return pod(container={kind: probe}, annotations=PROBED["annotations"])

    assert f"timeoutSeconds: {least_s}" in objection(probed(least_s - 1), USUAL)
    assert objection(probed(least_s), USUAL) is None
    assert objection(probed(1, "tcpSocket"), USUAL) is None


@pytest.mark.parametrize("action", ["httpGet", "grpc", "exec"])
@pytest.mark.parametrize("least_run", [0.01, 0.25, 0.9])
@pytest.mark.parametrize("needs_s", [1, 3, 10])
def test_a_sliced_pod_gets_all_its_time_to_answer_a_probe(action, least_run, needs_s):
    def is_sliced(timeout_s, key="wattlease/probe-s"):
        container = {"readinessProbe": {action: {}, "timeoutSeconds": timeout_s}}
        needs = {key: str(needs_s), "wattlease/grace-s": "0"}
        return objection(pod(container=container, annotations=needs), least_run) is None

    shortest_s = bisect(range(10**5), False, key=is_sliced)
    assert shortest_s <= int(needs_s / least_run) + 4  # What deploy/kubernetes/grace.yaml gives.
    assert running_s(shortest_s, least_run) >= 0.95 * needs_s
    assert not is_sliced(shortest_s, key="unsaid")


@pytest.mark.parametrize(
    "fields",
    [
        {"annotations": {"wattlease/pause": "never"}},
        {"annotations": {"wattlease/pause": "Never"}},
        {"annotations": {"wattlease/least-run": "half"}},
        {"spec": {"activeDeadlineSeconds": 600}},
        {"namespace": "web"},
        {"spec": {"terminationGracePeriodSeconds": 30}},
        {"annotations": {"wattlease/grace-s": "a while"}},
        {"deletionTimestamp": STARTED, "deletionGracePeriodSeconds": 40},
        {"container": {"startupProbe": {"tcpSocket": {}}}},
        {"container": {"livenessProbe": {"tcpSocket": {}, "initialDelaySeconds": 600}}},
    ],
)
def test_offers_allow_for_a_pod_that_is_only_capped(fields):
    spec = Registrations()(pod("a"), pod("b", gpus=2, **fields))["g1"]
    assert (spec.pause, spec.tenants.sliced) == ("slice", ("batch",))
    assert spec.tenants.unsliced_share == 0.3  # Two GPUs, eight CPUs, and the turnover.


@pytest.mark.parametrize("kind", ["startupProbe", "livenessProbe"])
@pytest.mark.parametrize("least_run", [0.01, 0.25, 1.0])
@pytest.mark.parametrize("needs_s", [12, 90])
def test_a_sliced_container_gets_its_time_to_start_before_its_last_try(kind, least_run, needs_s):
    def is_sliced(delay_s):
        probe = {"tcpSocket": {}, "initialDelaySeconds": delay_s, "periodSeconds": 5}
        needs = {"wattlease/start-s": str(needs_s), "wattlease/grace-s": "0"}
        return objection(pod(container={kind: probe}, annotations=needs), least_run) is None

    third_try_s = bisect(range(10**5), False, key=is_sliced) + 2 * 5
    assert third_try_s <= int(needs_s / least_run) + 4  # What deploy/kubernetes/grace.yaml gives.
    assert running_s(third_try_s, least_run) >= 0.95 * needs_s


def running_s(span_s, least_run):
    """In a span that begins with a stall."""
    run_s = least_run * PERIOD_S
    periods, rest_s = divmod(span_s, PERIOD_S)
    return periods * run_s + max(rest_s - (PERIOD_S - run_s), 0)


@pytest.mark.parametrize("least_run", [0.01, 0.1, 0.25, 0.5, 1.0])
@pytest.mark.parametrize("needs_s", [2, 7, 30, 600])
def test_a_sliced_pod_gets_its_time_to_save_whenever_it_is_deleted(least_run, needs_s):
    def is_sliced(grace_s):
        needs = {"wattlease/grace-s": str(needs_s)}
        spec = {"terminationGracePeriodSeconds": grace_s}
        return objection(pod(annotations=needs, spec=spec), least_run) is None

    shortest_s = bisect(range(10**5), False, lo=2, key=is_sliced)
    assert shortest_s <= int(needs_s / least_run) + 4  # What deploy/kubernetes/grace.yaml gives.
    assert running_s(shortest_s, least_run) >= 0.95 * needs_s


@pytest.mark.parametrize(
    "change",
    [
        {"deletionTimestamp": STARTED, "deletionGracePeriodSeconds": 124},
        {"deletionTimestamp": STARTED, "deletionGracePeriodSeconds": 0},
        {"deletionTimestamp": STARTED, "status": {"ready": False, "started": False, "state": {}}},
        {"status": {"ready": False}},
        {"status": {"ready": False, "started": False, "lastState": {"terminated": {}}}},
    ],
)
def test_a_gang_stays_in_the_offer_while_it_is_deleted_unready_or_restarted(change):
    def gang(**fields):
        return [pod(node, node, gpus=8, **owned("Job"), **fields) for node in ("g1", "g2")]

    registrations = Registrations()
    before = registrations(*gang())
    assert {(x.pause, x.tenants.unsliced_share) for x in before.values()} == {("slice", 0.05)}
    for after_s in (1, 60):
        assert registrations(*gang(**change), after_s=after_s) == before
    assert not any(objection(x, USUAL) for x in gang(**change))


@pytest.mark.parametrize(
    ("given_s", "is_sliced"), [(None, True), (1, True), (60, False), (124, True)]
)
def test_a_grace_period_that_overrides_the_pods_own_must_be_long_enough_too(given_s, is_sliced):
    spec = Registrations(kubelet_grace_s=given_s)(pod())["g1"]
    assert (spec.pause == "slice", spec.tenants.kubelet_grace_s) == (is_sliced, given_s)
    probe = PROBED["container"]["startupProbe"] | {"terminationGracePeriodSeconds": given_s}
    assert is_sliced != bool(
        objection(pod(**PROBED | {"container": {"startupProbe": probe}}), USUAL)
    )


def test_lone_pods_that_come_and_go_change_no_registration():
    registrations, stays = Registrations(), pod("stays")
    before = registrations(stays)
    assert registrations(stays, pod(status={"started": False})) == before
    assert registrations(stays, pod()) == before
    assert registrations(stays, pod(deletionTimestamp=STARTED)) == before


def test_a_gang_is_sliced_in_step_however_long_it_takes_to_start_against_its_probes():
    registrations, fields = Registrations(), owned("Job") | PROBED
    starting = [pod(node, node, status={"started": False}, **fields) for node in ("g1", "g2")]
    assert not any(objection(each, USUAL) for each in starting)
    assert registrations(*starting) == {}  # There is nothing to measure yet.
    specs = registrations(*starting, after_s=11)
    assert {(x.pause, x.tenants.unsliced_share, x.tenants.in_gang) for x in specs.values()} == {
        ("slice", 0.05, True)
    }
    assert registrations(*(pod(node, node, **fields) for node in specs), after_s=12) == specs


@pytest.mark.parametrize(
    "peer",
    [
        {"annotations": {"wattlease/pause": "never"}},
        {"container": {"startupProbe": {}}, "status": {"started": False}},
        {"container": {"startupProbe": {}}},  # It may restart at any time.
    ],
)
def test_a_node_is_told_to_leave_a_pod_alone_whose_peer_must_not_wait(peer):
    pods = pod("lone"), pod("a", **owned("Job")), pod("b", "g2", **owned("Job"), **peer)
    assert Registrations()(*pods)["g1"].tenants.left_alone == ("batch/Job/x",)


def test_a_job_that_can_be_lent_no_time_is_neither_sliced_nor_capped():
    specs = Registrations()(pod("lone"), pod(**owned("Job")), unlendable={"batch/Job/x"})
    assert (specs["g1"].pause, specs["g1"].full_speed) == ("never", True)


def test_annotations_can_lower_a_weight_and_make_slices_gentler():
    wishes = {"wattlease/weight": "0.5", "wattlease/least-run": "0.5"} | PROBED["annotations"]
    greedy = pod("b", "g2", annotations={"wattlease/weight": "99"})
    specs = Registrations()(pod(annotations=wishes), greedy)
    assert (specs["g1"].weight, specs["g1"].least_run, specs["g2"].weight) == (0.5, 0.5, 2)
    assert objection(pod(annotations=wishes), USUAL)


def test_pods_cgroups_are_found_under_either_driver(tmp_path):
    uids = [f"{number}1234567-89ab-cdef-0123-456789abcdef" for number in range(3)]
    systemd = f"kubepods-burstable-pod{uids[2].replace('-', '_')}.slice"
    paths = [
        tmp_path / f"kubepods/pod{uids[0]}",
        tmp_path / f"kubepods/besteffort/pod{uids[1]}",
        tmp_path / "kubepods.slice/kubepods-burstable.slice" / systemd,
    ]
    for path in (*paths, tmp_path / f"machine.slice/pod{uids[0]}"):
        path.mkdir(parents=True)
    assert dict(_pod_cgroups(tmp_path)) == dict(zip(uids, paths, strict=True))


@pytest.mark.parametrize("name", ["kube-system", "wattlease", "Not A Name"])
def test_a_system_namespace_cannot_opt_in(name):
    with pytest.raises(ValueError, match="namespaces"):
        kubernetes_settings(site_of({"namespaces": {name: {}}}))


@pytest.mark.parametrize("text", [None, "", "{", "current-context: gone\ncontexts: []"])
def test_a_bad_kubeconfig_is_named(tmp_path, text):
    path = tmp_path / "config"
    if text is not None:
        path.write_text(text, "utf-8")
    with pytest.raises(SchedulerError, match=str(path)):
        log_in(path)
