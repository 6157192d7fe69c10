"""The adapter between a Kubernetes and a cluster in memory, on a clock that the test moves."""

from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from tests.adapters.kubernetes.test_pods import pod
from tests.adapters.slurm.fakes import EPOCH, FakeCluster, site_with
from wattlease.adapters.kubernetes.adapter import KubernetesAdapter
from wattlease.adapters.kubernetes.gate import GATE, TRIAL_KEY
from wattlease.adapters.kubernetes.settings import kubernetes_settings
from wattlease.kube.objects import KubeNode, KubeObject, Metadata

NODES = [f"g{number}" for number in range(1, 6)]


class GatedCluster(FakeCluster):
    def __init__(self, clock):
        super().__init__(clock)
        self.questions, self.most_share, self.gate_open = [], float("inf"), True

    def report_occupancy(self, occupied, fault=None, gate_open=False, *, scheduler):
        self.gate_open = gate_open
        return super().report_occupancy(occupied, fault, scheduler=scheduler)

    def reserve_start(self, workload, servers, **terms):
        """Each of `questions` has its size in servers' worth as `share`."""
        share = servers * (terms["server_share"] or 1)
        self.questions.append(SimpleNamespace(servers=servers, share=share, **terms))
        if share > self.most_share:
            return SimpleNamespace(granted=False)
        return super().reserve_start(workload, servers, **terms)


class Listed(dict):
    def current(self):
        return list(self.values())


class KubeWorld:
    """It is its own API server. Nodes have 64 CPUs, and a pod gets one only by `bind`."""

    def __init__(self, ramp_mw_per_s=1.0):
        self.now, self.api, self.logged = EPOCH, self, []
        self.pods, self.jobs, self.cron_jobs, self.nodes = Listed(), Listed(), Listed(), Listed()
        self.switch, self.seat, self.failures = {}, {}, {}
        for name in NODES:
            metadata = {"name": name, "labels": {"host": name}}
            node = {"metadata": metadata, "status": {"allocatable": {"cpu": "64"}}}
            self.nodes[name] = msgspec.convert(node, KubeNode)
        table = {"namespaces": {"batch": {}, "mpi": {"least_run": 0.5}}}
        self.site = replace(site_with({}, ramp_mw_per_s), sections={"kubernetes": table})
        self.cluster = GatedCluster(self)
        self.cluster.most_servers = 1000
        self.restart()

    def restart(self):
        site, settings = self.site, kubernetes_settings(self.site)
        self.adapter = KubernetesAdapter("only", site, settings, self, self.cluster, self._log)

    def _log(self, event, **fields):
        assert "traceback" not in fields, fields["traceback"]
        self.logged.append(event)

    def get(self, path, kind):
        return msgspec.convert({"metadata": {"annotations": self.seat}, "data": self.switch}, kind)

    def try_patch(self, path, change):
        if failure := self.failures.get(path.rpartition("/")[2]):
            raise failure
        return KubeObject(Metadata(labels={TRIAL_KEY: ""}))

    def patch(self, path, change):
        self.try_patch(path, change)
        *_, kind, name = path.split("/")
        if kind == "pods":
            gates = tuple(x for x in self.pods[name].spec.scheduling_gates if x != GATE)
            self._respecify(name, scheduling_gates=gates)
        elif kind == "jobs":
            job = self.jobs[name]
            spec = replace(
                job.spec, active_deadline_seconds=change["spec"]["activeDeadlineSeconds"]
            )
            metadata = replace(job.metadata, **change["metadata"])
            self.jobs[name] = replace(job, metadata=metadata, spec=spec)
        elif kind == "leases":
            self.seat |= change["metadata"]["annotations"]
        else:
            self.switch |= change["data"]

    def _respecify(self, name, **fields):
        self.pods[name] = replace(self.pods[name], spec=replace(self.pods[name].spec, **fields))

    def add(self, name, node="", cpus=0.1, spec=(), limited=True, **metadata):
        """With no node, it waits at the gate."""
        amount = {"cpu": str(cpus)}
        container = {"resources": {"requests": amount, "limits": amount if limited else {}}}
        spec = ({} if node else {"schedulingGates": [{"name": GATE.name}]}) | dict(spec)
        self.pods[name] = pod(name, node, container=container, spec=spec, **metadata)

    def bind(self, name, node):
        assert not self.pods[name].spec.scheduling_gates
        self._respecify(name, node_name=node)

    def gated(self):
        return {name for name, it in self.pods.items() if GATE in it.spec.scheduling_gates}

    def arm_reserve(self):
        self.run(2)
        self.cluster.armed = [(self.now, self.now + 86_400)]
        self.run(2)

    def run(self, seconds=1):
        for _ in range(seconds):
            self.adapter.step(self.now)
            self.adapter.keeper.tick(self.now)
            self.now += 1

    def specs(self):
        return {view.servers[0]: view.spec for view in self.cluster.live}

    def registrations(self):
        return {view.id for view in self.cluster.live}

    def sliced_share(self):
        """In servers' worth."""
        sliced = (spec for spec in self.specs().values() if spec.pause == "slice")
        return sum(1 - spec.tenants.unsliced_share for spec in sliced)
