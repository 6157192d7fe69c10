"""The gate that keeps new pods from being scheduled, and the reports that tell the leader of it.

An admission policy gives each new pod a scheduling gate while a ConfigMap covers its namespace. The
API server does that by itself, so a closed gate stays closed when every adapter is dead.

A pod that already exists cannot be gated. Those that have no node yet are *held* instead: the same
ConfigMap lists them, and another policy refuses to bind them to a node.
"""

import time
from collections.abc import Sequence
from typing import NamedTuple

from wattlease.adapters.common.faults import Faults
from wattlease.adapters.common.ports import ClusterApi, Needed
from wattlease.adapters.kubernetes.settings import HOME, KubernetesSettings
from wattlease.kube.client import KubeApi, KubeRefusalError, Mirror
from wattlease.kube.objects import ConfigMap, KubeObject, Pod, SchedulingGate
from wattlease.model.api import Occupied
from wattlease.model.lever import LEAST_RUN
from wattlease.model.ports import SchedulerError

GATE = SchedulingGate("wattlease/power")
SWITCH = f"/api/v1/namespaces/{HOME}/configmaps/gate"
SETTING_KEYS = "namespaces", "allBut", "held"
LEAST_RUN_KEYS = "least-run."
HELD_CHARS, MOST_HELD = 13, 50_000
"""A held pod is listed by the start of its uid, so that this many fit in a ConfigMap's megabyte."""
POLICY_VERSIONS = "v1", "v1beta1"
POLICIES = {"gate": "mutating", "trial": "mutating", "guard": "validating", "hold": "validating"}
"""Those without which a pod could start, or end its slices, with no grant."""
TRIAL_KEY = "wattlease/trial"
TRIAL_WAITS_S = 0.0, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0
"""The policies see a change to the ConfigMap within milliseconds, or never."""
TICK_S = 0.2
"""An acceptance waits for the gate, so the leader is asked this often whether one is waiting."""
LONGEST_PASS_S = 30.0
"""The reports stop if the adapter has not looked at the pods for so long, beyond its poll."""


def is_gated(pod: Pod) -> bool:
    return GATE in pod.spec.scheduling_gates


class GateSetting(NamedTuple):
    """Three of the ConfigMap's keys. With the first two empty, the gate is open."""

    namespaces: str = ""
    """Those that have opted in."""
    all_but: str = ""
    """Unless it is empty, every other namespace is gated too, but for these and `kube-*`."""
    held: str = ""

    @classmethod
    def closed(cls, settings: KubernetesSettings, held_uids: Sequence[str]) -> "GateSetting":
        spared = () if settings.ungated == "others" else (HOME, *settings.ungated)
        held = (uid[:HELD_CHARS] for uid in held_uids[:MOST_HELD])
        return cls(" ".join(sorted(settings.namespaces)), " ".join(spared), " ".join(held))

    @property
    def closed_to(self) -> tuple[str, str]:
        return self.namespaces, self.all_but


class PodGate:
    def __init__(self, api: KubeApi) -> None:
        self._api = api

    def check_installed(self) -> str:
        """Raises `SchedulerError` if a policy or a binding is missing.

        Gives a text that changes whenever one of them is made anew.
        """
        found = (
            self._policy_object(f"{kind}admission{what}/wattlease-{name}")
            for name, kind in POLICIES.items()
            for what in ("policies", "policybindings")
        )
        return " ".join(each.metadata.uid[:HELD_CHARS] for each in found)

    def _policy_object(self, name: str) -> KubeObject:
        stable, beta = (f"/apis/admissionregistration.k8s.io/{x}/{name}" for x in POLICY_VERSIONS)
        try:
            return self._api.get(stable, KubeObject)
        except KubeRefusalError as refusal:
            if refusal.status != 404 or name.startswith("validating"):
                raise
        return self._api.get(beta, KubeObject)

    def prove(self) -> None:
        """Raises `SchedulerError` unless the policies go by the ConfigMap as it is now.

        In a dry run, one of them writes down which version of it they see.
        """
        for wait_s in TRIAL_WAITS_S:
            time.sleep(wait_s)
            tried = self._api.try_patch(SWITCH, {"metadata": {"labels": {TRIAL_KEY: ""}}}).metadata
            if tried.labels.get(TRIAL_KEY) == tried.resource_version:
                return
        raise SchedulerError(
            "the admission policies do not follow the ConfigMap wattlease/gate, as happens when"
            " they are deleted and applied again: restart each API server"
        )

    def read(self) -> GateSetting:
        data = self._api.get(SWITCH, ConfigMap).data
        return GateSetting(*(data.get(key, "") for key in SETTING_KEYS))

    def write(self, setting: GateSetting) -> None:
        self._api.patch(SWITCH, {"data": dict(zip(SETTING_KEYS, setting, strict=True))})

    def tell_policies(self, settings: KubernetesSettings, installed: str) -> None:
        """Note how deep each namespace's slices go.

        `installed` is noted only so that new policies have a change to follow in `prove`.
        """
        wanted = {
            LEAST_RUN_KEYS + name: f"{settings.default.under(rule).least_run or LEAST_RUN}"
            for name, rule in settings.namespaces.items()
            if settings.default.under(rule).pause != "never"
        }
        wanted["installed"] = installed
        data = self._api.get(SWITCH, ConfigMap).data
        found = {x: it for x, it in data.items() if x in wanted or x.startswith(LEAST_RUN_KEYS)}
        if found != wanted:
            self._api.patch(SWITCH, {"data": {**dict.fromkeys(found), **wanted}})

    def let_through(self, pod: Pod, only_try: bool = False) -> None:
        """Others' gates stay on it."""
        path = f"/api/v1/namespaces/{pod.metadata.namespace}/pods/{pod.metadata.name}"
        removal = {"name": GATE.name, "$patch": "delete"}
        patch = self._api.try_patch if only_try else self._api.patch
        try:
            patch(path, {"spec": {"schedulingGates": [removal]}})
        except KubeRefusalError as refusal:
            if refusal.status != 404:
                raise

    def lift(self) -> int:
        """Open it, and let every pod through that waits at it. Gives their number."""
        self.write(GateSetting())
        pending = Mirror(self._api, "/api/v1/pods", Pod, "status.phase=Pending")
        pending.list_again()
        waiting = list(filter(is_gated, pending.items()))
        refusals = []
        for pod in waiting:
            try:
                self.let_through(pod)
            except KubeRefusalError as refusal:
                refusals.append(refusal)
        if refusals:
            raise SchedulerError(f"the gate is open, but {len(refusals)} stay at it: {refusals[0]}")
        return len(waiting)


class PodSurvey(NamedTuple):
    """What the active adapter's last pass found."""

    at: float
    busy: tuple[str, ...]
    has_backlog: bool
    held: tuple[str, ...]
    """The uids of the pods that a closed gate must keep from their nodes, oldest first."""


class GateKeeper:
    """Its ticks have a thread of their own, so that a long pass delays no acceptance."""

    def __init__(
        self, gate: PodGate, settings: KubernetesSettings, cluster: ClusterApi, faults: Faults
    ) -> None:
        self._gate, self._cluster, self._faults = gate, cluster, faults
        self._settings = settings
        self._fresh_s = settings.poll_s + LONGEST_PASS_S
        self.is_closed = False
        self._held: frozenset[str] | None = frozenset()
        """The pods that the policies were last seen to hold. None: the gate is open."""
        self.survey: PodSurvey | None = None
        self.heard: tuple[float, Needed] | None = None
        """When the leader last answered, and with which holds."""

    def needs_no_gate(self, uid: str) -> bool:
        return (held := self._held) is None or uid[:HELD_CHARS] in held

    def tick(self, now: float) -> None:
        if (survey := self.survey) and now < survey.at + self._fresh_s:
            with self._faults.trying("keep_gate", now):
                self._keep(survey, now)
            if self._faults.refused("keep_gate"):
                with self._faults.trying("report_fault", now):
                    self._report(survey, False, now)

    def _keep(self, survey: PodSurvey, now: float) -> None:
        found, wanted = self._gate.read(), GateSetting.closed(self._settings, survey.held)
        self.is_closed = closed = found.closed_to == wanted.closed_to
        if closed and found != wanted:  # First, since this must not wait for a leader.
            self._gate.write(wanted)
        self._gate.prove()
        self._held = frozenset(wanted.held.split()) if closed else None
        if self._report(survey, closed, now):
            if not closed:
                self._held = frozenset()
                self._gate.write(wanted)
                self._gate.prove()
                self._faults.log("gate_closed")
                self._report(survey, True, now)
        # The leader is told first, so that it never accepts on the word of a gate that has gone.
        elif (
            any(found.closed_to) and not survey.has_backlog and not self._report(survey, False, now)
        ):
            self._gate.write(GateSetting())
            self._faults.log("gate_opened")

    def _report(self, survey: PodSurvey, closed: bool, now: float) -> bool:
        """Whether the gate is needed. A pod has no time limit, and so could run into any hold."""
        occupied = [Occupied(survey.busy, None)]
        answer = self._cluster.report_occupancy(
            occupied, self._faults.text, gate_open=not closed, scheduler="kubernetes"
        )
        self.heard = now, Needed.of(answer, now)
        return bool(answer.holds)
