"""The adapter with a real API server and a fake leader. `test_control_plane.py` runs these."""

import json
import subprocess
import sys
import time

import msgspec
import pytest
from msgspec.structs import replace

from tests.adapters.kubernetes.bed import create, get, install, job, kubectl, pod, pod_spec
from tests.adapters.kubernetes.fakes import GatedCluster
from tests.adapters.slurm.fakes import site_with
from tests.runner.harness import REPOSITORY, eventually
from wattlease.adapters.kubernetes.adapter import KubeMirrors, KubernetesAdapter
from wattlease.adapters.kubernetes.settings import kubernetes_settings
from wattlease.kube.client import KubeApi, KubeRefusalError
from wattlease.kube.objects import KubeObject, Pod
from wattlease.kube.pods import GANG_KEYS, has_bare_deadline, objection

TABLE = {"namespaces": {"batch": {}}, "ungated": ["ingress"]}
SITE = replace(site_with({}), sections={"kubernetes": TABLE})
SLEEP = "sleep 9999"


class Clock:
    @property
    def now(self):
        return time.time()


class Rig:
    def __init__(self, kubeconfig, mirrors):
        self.kubeconfig, self.cluster = kubeconfig, GatedCluster(Clock())
        settings = kubernetes_settings(SITE)
        self.adapter = KubernetesAdapter("only", SITE, settings, mirrors, self.cluster, self._log)

    def _log(self, event, **fields):
        assert "traceback" not in fields, fields["traceback"]

    def until(self, look):
        def step_and_look():
            self.adapter.step(time.time())
            self.adapter.keeper.tick(time.time())
            return look()

        return eventually(step_and_look, 60)

    def close_gate(self):
        self.cluster.book(600, 60)
        self.until(lambda: not self.cluster.gate_open)
        assert gates_of_a_new_pod()


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    kubeconfig = install(tmp_path_factory.mktemp("adapter"))
    kubectl("create", "namespace", "ingress")
    eventually(lambda: get("serviceaccounts", "--namespace=ingress")["items"])
    node = {"apiVersion": "v1", "kind": "Node", "metadata": {"name": "g1"}}
    create(node | {"status": {"allocatable": {"cpu": "4"}}})
    mirrors = KubeMirrors(KubeApi(kubeconfig))
    mirrors.follow()
    return kubeconfig, mirrors


@pytest.fixture
def rig(installed):
    rig = Rig(*installed)
    rig.until(lambda: not gates_of_a_new_pod())
    yield rig
    kubectl("delete", "jobs,pods", "--all", "--force")
    eventually(lambda: not installed[1].pods.items())


def gates(found):
    return [gate["name"] for gate in found["spec"].get("schedulingGates", [])]


def gates_of_a_new_pod(*options, **fields):
    return gates(create(pod("trial", pod_spec(SLEEP, **fields)), "--dry-run=server", *options))


def gated_pods():
    return sum(bool(gates(each)) for each in get("pods")["items"])


def refusal(*words):
    try:
        kubectl(*words, "--dry-run=server")
    except PermissionError as error:
        return str(error)


def grace_of_a_new_pod(asked_s, *options, **annotations):
    new = pod("trial", pod_spec(SLEEP, terminationGracePeriodSeconds=asked_s))
    notes = {f"wattlease/{key.replace('_', '-')}": x for key, x in annotations.items()}
    new["metadata"] |= {"annotations": notes} if notes else {}
    made = create(new, "--dry-run=server", *options)
    own_s = made["metadata"].get("annotations", {}).get("wattlease/grace-s")
    return made["spec"]["terminationGracePeriodSeconds"], own_s


def test_a_new_pod_that_may_be_sliced_has_its_grace_period_lengthened(rig):
    rig.until(lambda: grace_of_a_new_pod(None) == (124, "30"))
    assert grace_of_a_new_pod(10, least_run="0.5") == (24, "10")
    assert grace_of_a_new_pod(10, least_run=".1") == (104, "10")
    for unreadable in ("half", "0", "0.0", ""):
        assert grace_of_a_new_pod(10, least_run=unreadable) == (44, "10")
    assert grace_of_a_new_pod(60, grace_s="5") == (60, "5")
    assert grace_of_a_new_pod(10, pause="never") == (10, None)
    assert grace_of_a_new_pod(10, "--namespace=default") == (10, None)
    assert grace_of_a_new_pod(0) == (0, None)


@pytest.mark.parametrize("least_run", [0.02, 0.25, 0.9])
def test_a_new_pod_is_lent_the_time_to_start_in_slices(rig, least_run):
    rig.until(lambda: grace_of_a_new_pod(30)[1])
    http, command = {"httpGet": {"port": 80}}, {"exec": {"command": ["true"]}}
    patient = http | {"timeoutSeconds": 4, "initialDelaySeconds": 60}
    probes = [
        {},
        {"startupProbe": http | {"periodSeconds": 7}, "livenessProbe": patient},
        {"livenessProbe": patient},
        {"startupProbe": command | {"failureThreshold": 1}, "restartPolicy": "Always"},
    ]
    *containers, sidecar = (
        pod_spec(SLEEP, each | {"name": f"c{number}"})["containers"][0]
        for number, each in enumerate(probes)
    )
    new = pod("trial", {"containers": containers, "initContainers": [sidecar]})
    new["metadata"]["annotations"] = {"wattlease/least-run": str(least_run)}
    made = msgspec.convert(create(new, "--dry-run=server"), Pod)
    assert objection(made, least_run) is None
    assert made.metadata.annotations["wattlease/start-s"] == "90"
    assert made.spec.containers[1].liveness_probe.initial_delay_seconds == 60
    new["metadata"]["annotations"]["wattlease/start-s"] = "90"
    assert "probe" in objection(msgspec.convert(create(new, "--dry-run=server"), Pod), least_run)


def test_while_the_gate_is_closed_no_edit_may_end_a_running_pods_slices(rig):
    create(pod("busy", pod_spec(SLEEP, nodeName="g1")))
    owner = '{"apiVersion":"apps/v1","kind":"DaemonSet","name":"x","uid":"x","controller":true}'
    edits = [
        ("patch", "pod/busy", '-p{"spec":{"activeDeadlineSeconds":600}}'),
        ("patch", "pod/busy", '-p{"metadata":{"ownerReferences":[' + owner + "]}}"),
        *(
            (verb, "pod/busy", f"{key}=other")
            for key in GANG_KEYS
            for verb in ("label", "annotate")
        ),
    ]
    eventually(lambda: not any(refusal(*edit) for edit in edits), 60)
    rig.close_gate()
    assert "a promise" in eventually(lambda: refusal("annotate", "pod/busy", "wattlease/start-s=9"))
    assert all("a promise" in refusal(*edit) for edit in edits)


def test_while_the_gate_is_closed_no_deletion_may_cut_a_sliced_pods_save_short(rig):
    rig.until(lambda: grace_of_a_new_pod(30)[1])
    create(pod("saver", pod_spec(SLEEP, terminationGracePeriodSeconds=30, nodeName="g1")))

    def eviction_refusal(**options):
        asked = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "saver"}}
        path = "/api/v1/namespaces/batch/pods/saver/eviction?dryRun=All"
        try:
            kubectl("create", f"--raw={path}", "-f-", given=asked | {"deleteOptions": options})
        except PermissionError as error:
            return str(error)

    assert refusal("delete", "pod/saver", "--grace-period=30") is None
    rig.close_gate()
    assert "124" in eventually(lambda: refusal("delete", "pod/saver", "--grace-period=30"))
    for options in ((), ("--now",), ("--force",), ("--grace-period=124",)):
        assert refusal("delete", "pod/saver", *options) is None
    assert "grace period" in eviction_refusal(gracePeriodSeconds=30)
    assert eviction_refusal() is None


def test_the_gate_spares_only_system_pods_and_ungated_namespaces_and_goes_with_the_booking(rig):
    rig.close_gate()
    assert gates_of_a_new_pod("--namespace=default")
    for spared in ("ingress", "kube-public", "wattlease"):
        assert not gates_of_a_new_pod(f"--namespace={spared}")
    assert not gates_of_a_new_pod(priorityClassName="system-node-critical")
    assert len(gates_of_a_new_pod(schedulingGates=[{"name": "theirs"}])) == 2
    rig.cluster.windows.clear()
    rig.until(lambda: not gates_of_a_new_pod())
    assert rig.cluster.gate_open and not gates_of_a_new_pod("--namespace=default")


def test_a_pod_of_another_namespace_waits_for_a_grant_and_the_adapter_may_only_ungate_it(rig):
    rig.close_gate()
    theirs = pod("theirs", pod_spec(SLEEP, schedulingGates=[{"name": "theirs"}]))
    theirs["metadata"]["labels"] = {"app": "web"}
    for manifest in (pod("outsider", pod_spec(SLEEP)), theirs):
        create(manifest, "--namespace=default")
    rig.until(lambda: rig.cluster.asked)
    assert gates(get("pod/outsider", "--namespace=default"))
    rig.cluster.grants = 1
    rig.until(lambda: not gates(get("pod/outsider", "--namespace=default")))
    rig.until(lambda: gates(get("pod/theirs", "--namespace=default")) == ["theirs"])
    api, path = KubeApi(rig.kubeconfig), "/api/v1/namespaces/default/pods/theirs"
    for change in (
        {"spec": {"containers": [{"name": "main", "image": "other"}]}},
        {"spec": {"schedulingGates": [{"name": "theirs", "$patch": "delete"}]}},
        {"metadata": {"labels": {"app": "other"}}},
        {"metadata": {"annotations": {"a": "b"}}},
    ):
        with pytest.raises(KubeRefusalError, match="the adapter may change nothing"):
            api.patch(path, change)
    kubectl("delete", "pods", "--all", "--force", "--namespace=default")


def test_a_gang_is_let_through_whole(rig):
    rig.close_gate()
    create(job("first", pod_spec(SLEEP), parallelism=3))
    rig.until(lambda: rig.cluster.asked and rig.cluster.asked[-1][0] == 3)
    assert gated_pods() == 3
    rig.cluster.grants = 1
    rig.until(lambda: not gated_pods())
    assert rig.cluster.reserved == [("train", 3)]


def test_a_pod_that_names_its_node_waits_for_a_grant_and_then_gets_that_node(rig):
    rig.close_gate()
    for name in ("g3", "g4"):  # Each is tainted as not ready.
        node = {"metadata": {"name": name}, "status": {"allocatable": {"cpu": "4", "pods": "9"}}}
        create({"apiVersion": "v1", "kind": "Node"} | node)
    try:
        assert gates(create(pod("pinned", pod_spec(SLEEP, nodeName="g4")))) == ["wattlease/power"]
        rig.until(lambda: rig.cluster.asked)
        assert "nodeName" not in get("pod/pinned")["spec"]
        rig.cluster.grants = 99
        assert rig.until(lambda: get("pod/pinned")["spec"].get("nodeName")) == "g4"
    finally:
        kubectl("delete", "node/g3", "node/g4")


def test_a_new_pods_own_deadline_is_lengthened_for_caps(rig):
    def made(deadline_s, *options):
        new = pod("trial", pod_spec(SLEEP, activeDeadlineSeconds=deadline_s))
        return msgspec.convert(create(new, "--dry-run=server", *options), Pod)

    rig.until(lambda: made(60).spec.active_deadline_seconds == 240)
    assert not has_bare_deadline(made(60)) and not has_bare_deadline(made(2**31 - 1))
    outsider = made(60, "--namespace=default")
    assert outsider.spec.active_deadline_seconds == 240 and not has_bare_deadline(outsider)


@pytest.mark.parametrize("how", [(), ("--server-side", "--force-conflicts")])
def test_a_pod_keeps_its_longer_deadline_when_its_manifest_is_applied_again(rig, how):
    def applied(own_s, *options):
        manifest = pod("timed", pod_spec(SLEEP, activeDeadlineSeconds=own_s))
        made = kubectl("apply", "-f-", "-ojson", *how, *options, given=manifest)
        return json.loads(made)["spec"]["activeDeadlineSeconds"]

    rig.until(lambda: applied(600, "--dry-run=server") == 2400)
    assert [applied(600), applied(600), applied(600), applied(100)] == [2400, 2400, 2400, 100]


def test_while_the_gate_is_closed_no_cronjob_may_begin_to_replace_a_run(rig):
    cron = "cron", "--image=none", "--schedule=0 0 29 2 *"
    kubectl("create", "cronjob", *cron)
    run = json.loads(kubectl("create", "job", "run", "--from=cronjob/cron", "-ojson"))["metadata"]
    loan = {"metadata": {"annotations": {"wattlease/ahead-s": "0"}}}  # To a Job that has an owner.
    KubeApi(rig.kubeconfig).patch("/apis/batch/v1/namespaces/batch/jobs/run", loan)
    edit = "patch", "cronjob/cron", '-p{"spec":{"concurrencyPolicy":"Replace"}}'
    status = {"status": {"active": [{key: run[key] for key in ("name", "namespace", "uid")}]}}
    kubectl("patch", "cronjob/cron", "--subresource=status", f"-p{json.dumps(status)}")
    assert refusal(*edit) is None
    rig.close_gate()
    assert "a promise" in eventually(lambda: refusal(*edit))


def test_a_pod_with_endless_tries_to_start_can_be_made(rig):
    rig.until(lambda: grace_of_a_new_pod(30)[1])
    probe = {"tcpSocket": {"port": 80}, "failureThreshold": 2**31 - 1}
    made = create(pod("trial", pod_spec(SLEEP, {"startupProbe": probe})), "--dry-run=server")
    assert made["spec"]["containers"][0]["startupProbe"]["failureThreshold"] == 2**31 - 1


def test_in_any_namespace_the_adapter_may_change_a_jobs_deadline_and_nothing_else(rig):
    create(job("theirs", pod_spec(SLEEP), suspend=True), "--namespace=default")
    api, path = KubeApi(rig.kubeconfig), "/apis/batch/v1/namespaces/default/jobs/theirs"
    api.patch(path, {"spec": {"activeDeadlineSeconds": 400}})
    with pytest.raises(KubeRefusalError, match="but its deadline"):
        api.patch(path, {"spec": {"parallelism": 9}})
    owner = {"apiVersion": "v1", "kind": "Pod", "name": "gone", "uid": "gone"}
    changes = {"labels": {"a": "b"}, "annotations": {"a": "b"}, "finalizers": ["a/b"]}
    for key, change in (changes | {"ownerReferences": [owner]}).items():
        with pytest.raises(KubeRefusalError, match="its own annotations"):
            api.patch(path, {"metadata": {key: change}})


def test_a_pod_that_already_waited_for_a_node_gets_one_only_with_a_grant(rig):
    anywhere = [{"operator": "Exists"}]
    create(pod("early", pod_spec(SLEEP, nodeSelector={"has": "room"}, tolerations=anywhere)))
    rig.until(lambda: rig.adapter.keeper.survey)
    rig.until(lambda: rig.adapter.keeper.survey.held and "Unschedulable" in str(get("pod/early")))
    rig.close_gate()
    assert not rig.cluster.asked
    node = {"metadata": {"name": "g2", "labels": {"has": "room"}}}
    node["status"] = {"allocatable": {"cpu": "4", "pods": "9"}}
    create({"apiVersion": "v1", "kind": "Node"} | node)
    try:
        rig.until(lambda: rig.cluster.asked and "site has power" in str(get("pod/early")))
        assert "nodeName" not in get("pod/early")["spec"]
        rig.cluster.grants = 1
        rig.until(lambda: get("pod/early")["spec"].get("nodeName"))
        assert rig.cluster.reserved == [("train", 1)]
    finally:
        kubectl("delete", "node/g2")


def test_an_owner_can_neither_take_the_gate_off_nor_opt_out_while_it_is_closed(rig):
    rig.close_gate()
    create(pod("held", pod_spec(SLEEP)))
    removal = "patch", "pod/held", "--type=merge", '-p{"spec":{"schedulingGates":null}}'
    assert "until the site has power" in eventually(lambda: refusal(*removal))
    assert "a promise" in refusal("annotate", "pod/held", "wattlease/pause=never")
    assert refusal("annotate", "pod/held", "note=mine") is None


def test_a_pod_that_names_a_variable_twice_is_gated_like_any_other(rig):
    rig.close_gate()
    twice = [{"name": "LEVEL", "value": value} for value in ("info", "debug")]
    assert gates_of_a_new_pod(container={"env": twice}) == ["wattlease/power"]


def test_while_the_gate_is_closed_no_pod_may_be_resized_to_more_cpus(rig):
    def resize(cpu):
        change = {"spec": {"containers": [{"name": "main", "resources": {"limits": {"cpu": cpu}}}]}}
        return refusal("patch", "pod/small", "--subresource=resize", f"-p{json.dumps(change)}")

    create(pod("small", pod_spec(SLEEP, schedulingGates=[{"name": "theirs"}])))
    eventually(lambda: resize("2") is None)
    rig.close_gate()
    assert "limit on CPUs" in eventually(lambda: resize("2"))
    assert resize("20m") is None


def test_with_no_adapter_the_gate_stays_closed_until_one_command_lifts_it(rig):
    rig.close_gate()
    create(pod("held", pod_spec(SLEEP, schedulingGates=[{"name": "theirs"}])))
    program = sys.executable, "-c", "from wattlease.cli.main import main; main()"
    words = "kubernetes", "--lift-gate", f"--kubeconfig={rig.kubeconfig}"
    assert b"let through: 1" in subprocess.check_output([*program, *words])
    assert gates(get("pod/held")) == ["theirs"]
    eventually(lambda: not gates_of_a_new_pod())


def test_a_job_is_lent_the_time_that_it_waits_at_the_gate(rig):
    rig.close_gate()
    create(job("timed", pod_spec(SLEEP), activeDeadlineSeconds=100))
    rig.until(lambda: get("job/timed")["spec"]["activeDeadlineSeconds"] == 100 + 300 + 60)


@pytest.mark.parametrize("how", [(), ("--server-side", "--force-conflicts")])
def test_a_job_keeps_its_loan_when_its_manifest_is_applied_again(rig, how):
    def applied(own_s):
        manifest = job("timed", pod_spec(SLEEP), activeDeadlineSeconds=own_s)
        kubectl("apply", "-f-", *how, given=manifest)
        return get("job/timed")["spec"]["activeDeadlineSeconds"]

    applied(100)
    rig.until(lambda: get("job/timed")["spec"]["activeDeadlineSeconds"] == 100 + 300)
    assert [applied(100), applied(100), applied(1000)] == [400, 400, 1300]


def test_a_new_pod_is_lent_the_time_to_answer_its_probes_unless_one_is_hasty(rig):
    def made(timeout_s):
        probes = {
            "livenessProbe": {"exec": {"command": ["true"]}, "timeoutSeconds": 10},
            "readinessProbe": {"httpGet": {"port": 80}, "timeoutSeconds": timeout_s},
        }
        new = pod("trial", pod_spec(SLEEP, probes))
        return msgspec.convert(create(new, "--dry-run=server"), Pod)

    rig.until(lambda: grace_of_a_new_pod(30)[1])
    patient, hasty = made(3), made(2)
    assert patient.metadata.annotations["wattlease/probe-s"] == "10"
    timeouts_s = [x.spec.containers[0].liveness_probe.timeout_seconds for x in (patient, hasty)]
    assert timeouts_s == [44, 10]
    assert not objection(patient, 0.25) and "probe" in objection(hasty, 0.25)


def test_the_adapter_has_no_right_to_secrets_or_to_more_of_a_pod_than_its_gate(rig):
    api = KubeApi(rig.kubeconfig)
    with pytest.raises(KubeRefusalError, match="403"):
        api.get("/api/v1/namespaces/wattlease/secrets/adapter", KubeObject)
    with pytest.raises(KubeRefusalError, match="403"):
        api.patch("/api/v1/namespaces/default/pods/any/ephemeralcontainers", {})


def test_without_its_policy_the_adapter_tells_the_leader_not_to_count_on_it(rig):
    kubectl("delete", "mutatingadmissionpolicybinding/wattlease-gate")
    rig.until(lambda: "wattlease-gate" in (rig.cluster.fault or ""))


def test_policies_that_were_reinstalled_and_hold_nothing_are_not_counted_on(rig):
    """It comes last, since only a restart makes this API server follow the ConfigMap again."""
    kinds = "mutatingadmissionpolicybindings,validatingadmissionpolicybindings"
    kubectl("delete", kinds, "--all")
    eventually(lambda: not grace_of_a_new_pod(30)[1], 60)
    time.sleep(3)  # Each of the two kinds of policy is compiled anew once a second.
    kubectl("apply", "--namespace=wattlease", "-f", str(REPOSITORY / "deploy/kubernetes"))
    rig.cluster.book(600, 60)
    rig.until(lambda: "restart" in (rig.cluster.fault or "") or gates_of_a_new_pod())
    assert rig.cluster.gate_open or gates_of_a_new_pod()
