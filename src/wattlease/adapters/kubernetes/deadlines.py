"""Lends each Job the time that it loses to us, by raising its `activeDeadlineSeconds`."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from wattlease.adapters.common.lost_time import LEAST_OVERTIME_S, LostTime
from wattlease.adapters.common.ports import HoldSpan, LogPort
from wattlease.adapters.kubernetes.gate import is_gated
from wattlease.adapters.kubernetes.tenants import PodFacts
from wattlease.kube.client import KubeApi, KubeRefusalError
from wattlease.kube.objects import BatchJob
from wattlease.kube.pods import OUR_KEYS
from wattlease.model.ports import SchedulerError

LENT, PAID_UNTIL = f"{OUR_KEYS}lent-s", f"{OUR_KEYS}paid-until"
RAISED_TO = f"{OUR_KEYS}raised-to-s"
"""The deadline with the loans in it. Annotations outlive a `kubectl apply`, and deadlines don't."""
LOANS_PER_PASS = 200
RETRY_S = 30.0
PATIENCE_S = LEAST_OVERTIME_S / 2
"""A Job whose loans go unanswered lives on its overtime, and is thawed before that runs out."""


class TimedPod(NamedTuple):
    id: str
    """The uid of its owner."""
    whole: str
    nodes: tuple[str, ...]


class TimedJobs:
    """The Jobs that have a deadline and a live pod."""

    def __init__(
        self, jobs: list[BatchJob], pods: list[PodFacts], waiting: Sequence[PodFacts] = ()
    ) -> None:
        """`waiting` are the pods that need only a grant."""
        timed = {job.metadata.uid: job for job in jobs if job.spec.active_deadline_seconds}
        self.pods_of: dict[str, list[PodFacts]] = defaultdict(list)
        for facts in pods if timed else ():
            if facts.opted_in and (owner := facts.pod.owner) and owner.uid in timed:
                self.pods_of[owner.uid].append(facts)
        self.jobs = [timed[uid] for uid in self.pods_of]
        kept = [*waiting, *(x for own in self.pods_of.values() for x in own if is_gated(x.pod))]
        self.kept_waiting = {owner.uid for facts in kept if (owner := facts.pod.owner)}
        self._pods = pods

    def borrowers(self) -> Iterator[TimedPod]:
        """Their pods, and the others of the same gangs, for which those wait."""
        gangs = {facts.gang for own in self.pods_of.values() for facts in own}
        for facts in self._pods if gangs else ():
            if facts.gang in gangs and (node := facts.pod.spec.node_name):
                owner = facts.pod.owner
                yield TimedPod(owner.uid if owner else "", facts.gang, (node,))


class JobDeadlines:
    def __init__(self, api: KubeApi, lost: LostTime, log: LogPort) -> None:
        self._api, self._lost, self._log = api, lost, log
        self._refused_at: dict[str, float] = {}
        self._unanswered: dict[str, HoldSpan] = {}
        """By Job: the first and the last of its tries in a row that failed with no refusal."""

    def lend(self, timed: TimedJobs, now: float) -> set[str]:
        """Gives the gangs that must not be sliced, as their deadline has not been seen to move.

        A failure may have taken seconds, so it is the pass's last try. Its Job then goes last.
        """
        self._refused_at = {x: at for x, at in self._refused_at.items() if now < at + RETRY_S}
        self._unanswered = {x: it for x, it in self._unanswered.items() if x in timed.pods_of}
        tried_at = {uid: tries.until for uid, tries in self._unanswered.items()}
        paid_until, unlendable, room = {}, set[str](), LOANS_PER_PASS
        for job in sorted(timed.jobs, key=lambda job: tried_at.get(job.metadata.uid, 0.0)):
            if (uid := job.metadata.uid) in timed.kept_waiting:  # Its deadline runs meanwhile.
                self._lost.add([uid], HoldSpan(now, now + 1))
            paid_until[uid] = _number(job, PAID_UNTIL)
            debt = self._lost.debt(uid, paid_until[uid], now)
            # Kubernetes gives no overtime, so the first loan is one that outlasts a dead adapter.
            overtime_s = 0 if _number(job, LENT) else round(LEAST_OVERTIME_S)
            is_short = bool(overtime_s or _taken_back_s(job))
            if not (debt or is_short):
                self._unanswered.pop(uid, None)
            elif room and uid not in self._refused_at:
                minutes, until = debt or (0, paid_until[uid])
                if self._raise(job, overtime_s + 60 * minutes, until, now):
                    paid_until[uid], is_short = until, False
                room = 0 if uid in self._unanswered else room - 1
            is_running_out = (
                uid in self._unanswered and now > self._unanswered[uid].since + PATIENCE_S
            )
            if is_short or is_running_out or uid in self._refused_at:
                unlendable.update(facts.gang for facts in timed.pods_of[uid])
        self._lost.keep_only({uid: float(at) for uid, at in paid_until.items()}, now)
        return unlendable

    def _raise(self, job: BatchJob, by_s: int, paid_until: int, now: float) -> bool:
        """The notes change with the deadline, so a patch that is sent twice lends only once."""
        name, namespace = job.metadata.name, job.metadata.namespace
        deadline_s = (job.spec.active_deadline_seconds or 0) + _taken_back_s(job) + by_s
        noted = {LENT: _number(job, LENT) + by_s, PAID_UNTIL: paid_until, RAISED_TO: deadline_s}
        notes = {key: str(number) for key, number in noted.items()}
        change = {"metadata": {"annotations": notes}, "spec": {"activeDeadlineSeconds": deadline_s}}
        earlier = self._unanswered.pop(job.metadata.uid, HoldSpan(now, now))
        try:
            self._api.patch(f"/apis/batch/v1/namespaces/{namespace}/jobs/{name}", change)
        except SchedulerError as error:
            status = error.status if isinstance(error, KubeRefusalError) else 500
            if status == 404:  # It has been deleted, and its deadline with it.
                return True
            if status == 429 or status >= 500:  # It has refused nothing for good.
                self._unanswered[job.metadata.uid] = HoldSpan(earlier.since, now)
            else:
                self._refused_at[job.metadata.uid] = now
            self._log("cannot_lend", job=f"{namespace}/{name}", why=str(error))
            return False
        self._log("lent", job=f"{namespace}/{name}", seconds=by_s)
        return True


def _taken_back_s(job: BatchJob) -> int:
    """A deadline that somebody else has set is the Job's own, and lacks all that it was lent."""
    is_ours = _number(job, RAISED_TO) in (0, job.spec.active_deadline_seconds)
    return 0 if is_ours else _number(job, LENT)


def _number(job: BatchJob, key: str) -> int:
    """Its owner can write anything there."""
    text = job.metadata.annotations.get(key, "")
    return int(text) if text.isascii() and text.isdigit() and len(text) < 12 else 0
