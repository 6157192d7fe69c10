"""Lends each Job the time that it loses to us, by raising its `activeDeadlineSeconds`."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from wattlease.adapters.common.lost_time import LEAST_OVERTIME_S, LostTime
from wattlease.adapters.common.ports import HoldSpan, LogPort
from wattlease.adapters.kubernetes.gate import is_gated
from wattlease.adapters.kubernetes.tenants import PodFacts
from wattlease.kube.client import KubeApi, KubeRefusalError, is_final
from wattlease.kube.objects import BatchJob, CronJob
from wattlease.kube.pods import OUR_KEYS, has_bare_deadline
from wattlease.model.ports import SchedulerError

LENT, PAID_UNTIL = f"{OUR_KEYS}lent-s", f"{OUR_KEYS}paid-until"
RAISED_TO = f"{OUR_KEYS}raised-to-s"
"""The deadline with the loans in it. Annotations outlive a `kubectl apply`, and deadlines don't."""
AHEAD = f"{OUR_KEYS}ahead-s"
"""The part of its loans that is for accepted promises, and that the Job has yet to lose."""
MOST_AHEAD = 4
"""Times its own deadline. That is enough for the usual slices, however long they last."""
STARTED_BY = "cronjob.kubernetes.io/instantiate"
"""A CronJob does not count a run that was started by hand as active, and never replaces it."""
LOANS_PER_PASS = 200
RETRY_S = 30.0
PATIENCE_S = LEAST_OVERTIME_S / 2
"""A Job whose loans fail lives on its overtime, and is given full speed before that runs out."""


class TimedPod(NamedTuple):
    id: str
    """The uid of its owner."""
    whole: str
    nodes: tuple[str, ...]


def unlendable_by_nature(
    pods: list[PodFacts], jobs: list[BatchJob], cron_jobs: list[CronJob]
) -> set[str]:
    """The gangs that a pod's own deadline would end, or their CronJob's next run."""
    replacing = {x.metadata.uid for x in cron_jobs if x.spec.concurrency_policy == "Replace"}
    owned = (x.metadata for x in jobs if replacing and x.owner and x.owner.uid in replacing)
    runs = {x.uid for x in owned if x.annotations.get(STARTED_BY) != "manual"}
    return {
        x.gang
        for x in pods
        if has_bare_deadline(x.pod) or (runs and x.pod.owner and x.pod.owner.uid in runs)
    }


class TimedJobs:
    """The Jobs that have a deadline and a live pod."""

    def __init__(
        self, jobs: list[BatchJob], pods: list[PodFacts], waiting: Sequence[PodFacts] = ()
    ) -> None:
        """`pods` are those that we may slow or gate, and `waiting` need only a grant."""
        timed = {job.metadata.uid: job for job in jobs if job.spec.active_deadline_seconds}
        self.pods_of: dict[str, list[PodFacts]] = defaultdict(list)
        for facts in pods if timed else ():
            if (owner := facts.pod.owner) and owner.uid in timed:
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


class JobLoan(NamedTuple):
    by_s: int
    paid_until: int
    ahead_s: int


class JobDeadlines:
    def __init__(self, api: KubeApi, lost: LostTime, log: LogPort) -> None:
        self._api, self._lost, self._log = api, lost, log
        self._refused_at: dict[str, float] = {}
        self._unanswered_at: dict[str, float] = {}
        """By Job, if its last try failed with no refusal."""
        self._given_up: set[str] = set()

    def lend(self, timed: TimedJobs, now: float, promises: Sequence[HoldSpan] = ()) -> set[str]:
        """Gives the gangs that must not be slowed, as their deadline has not been seen to move.

        `promises` are the spans of accepted events, reserves and standing limits. Each Job is lent
        at once all of those that it could meet, so that none of them depends on a later loan.
        A failure may have taken seconds, so it is the pass's last try. Its Job then goes last.
        """
        live = timed.pods_of.keys()
        self._refused_at = {x: at for x, at in self._refused_at.items() if now < at + RETRY_S}
        tried_at = self._unanswered_at = {
            x: at for x, at in self._unanswered_at.items() if x in live
        }
        self._given_up &= live
        paid_until, room = {}, LOANS_PER_PASS
        for job in sorted(timed.jobs, key=lambda job: tried_at.get(job.metadata.uid, 0.0)):
            if (uid := job.metadata.uid) in timed.kept_waiting:  # Its deadline runs meanwhile.
                self._lost.add([uid], HoldSpan(now, now + 1))
            paid_until[uid] = _number(job, PAID_UNTIL)
            loan = self._loan(job, promises, now)
            if loan and room and uid not in self._refused_at:
                if self._raise(job, loan, now):
                    paid_until[uid], loan = loan.paid_until, None
                room = 0 if uid in tried_at else room - 1
            if loan is None:
                tried_at.pop(uid, None)
                self._given_up.discard(uid)
            elif self._is_running_out(job, bool(promises), now):
                self._given_up.add(uid)
        self._lost.keep_only({uid: float(at) for uid, at in paid_until.items()}, now)
        return self.unlent([facts for own in timed.pods_of.values() for facts in own])

    def unlent(self, pods: list[PodFacts]) -> set[str]:
        """The gangs of those of these pods whose Job the last pass could not lend time."""
        return {x.gang for x in pods if x.pod.owner and x.pod.owner.uid in self._given_up}

    def _loan(self, job: BatchJob, promises: Sequence[HoldSpan], now: float) -> JobLoan | None:
        """What is due now. Time that it has lost comes first out of what it was lent ahead."""
        paid_until, ahead_s = _number(job, PAID_UNTIL), _number(job, AHEAD)
        minutes, until = self._lost.debt(job.metadata.uid, paid_until, now) or (0, paid_until)
        # Kubernetes gives no overtime, so the first loan is one that outlasts a dead adapter.
        overtime_s = 0 if _number(job, LENT) else round(LEAST_OVERTIME_S)
        deadline_s = (job.spec.active_deadline_seconds or 0) + _taken_back_s(job)
        to_come_s = _to_come_s(promises, max(now, until), now + deadline_s + overtime_s - ahead_s)
        most_s = MOST_AHEAD * max(deadline_s - _number(job, LENT), 0)
        short_s = 60 * minutes + min(to_come_s, most_s) - ahead_s
        by_s = 60 * math.ceil(max(short_s, 0) / 60)
        if not (minutes or by_s or overtime_s or _taken_back_s(job)):
            return None
        return JobLoan(overtime_s + by_s, until, ahead_s + by_s - 60 * minutes)

    def _is_running_out(self, job: BatchJob, is_counted_on: bool, now: float) -> bool:
        """For one whose loan has not been made."""
        uid, ahead_s = job.metadata.uid, _number(job, AHEAD)
        if not _number(job, LENT) or _taken_back_s(job):
            return True
        if uid in self._refused_at and not is_counted_on:
            return True  # So that no later promise counts on it.
        return self._lost.unpaid_s(uid, _number(job, PAID_UNTIL), now) > ahead_s + PATIENCE_S

    def _raise(self, job: BatchJob, loan: JobLoan, now: float) -> bool:
        """The notes change with the deadline, so a patch that is sent twice lends only once."""
        name, namespace, uid = job.metadata.name, job.metadata.namespace, job.metadata.uid
        deadline_s = (job.spec.active_deadline_seconds or 0) + _taken_back_s(job) + loan.by_s
        noted = {LENT: _number(job, LENT) + loan.by_s, RAISED_TO: deadline_s}
        noted |= {PAID_UNTIL: loan.paid_until, AHEAD: loan.ahead_s}
        notes = {key: str(number) for key, number in noted.items()}
        change = {"metadata": {"annotations": notes}, "spec": {"activeDeadlineSeconds": deadline_s}}
        self._unanswered_at.pop(uid, None)
        try:
            self._api.patch(f"/apis/batch/v1/namespaces/{namespace}/jobs/{name}", change)
        except SchedulerError as error:
            if isinstance(error, KubeRefusalError) and error.status == 404:
                return True  # It has been deleted, and its deadline with it.
            (self._refused_at if is_final(error) else self._unanswered_at)[uid] = now
            self._log("cannot_lend", job=f"{namespace}/{name}", why=str(error))
            return False
        self._log("lent", job=f"{namespace}/{name}", seconds=loan.by_s)
        return True


def _to_come_s(promises: Sequence[HoldSpan], since: float, latest_end: float) -> float:
    """For how long they could yet slow a Job. Each one that does puts its end off."""
    total_s = 0.0
    for span in sorted(promises):
        if span.since < latest_end + total_s:
            total_s += max(span.until - max(span.since, since), 0)
            since = max(since, span.until)
    return total_s


def _taken_back_s(job: BatchJob) -> int:
    """A deadline that somebody else has set is the Job's own, and lacks all that it was lent."""
    is_ours = _number(job, RAISED_TO) in (0, job.spec.active_deadline_seconds)
    return 0 if is_ours else _number(job, LENT)


def _number(job: BatchJob, key: str) -> int:
    """Its owner can write anything there."""
    text = job.metadata.annotations.get(key, "")
    return int(text) if text.isascii() and text.isdigit() and len(text) < 12 else 0
