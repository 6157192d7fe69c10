"""Lets gated and held pods through, a whole gang at a time, as the leader grants them."""

from collections import defaultdict
from collections.abc import Callable, Collection

from wattlease.adapters.common.grants import REFUSALS_PER_PASS, is_granted
from wattlease.adapters.common.ports import ClusterApi, LogPort
from wattlease.adapters.kubernetes.gate import GATE, MOST_HELD, PodGate, is_gated
from wattlease.adapters.kubernetes.questions import PodShape, StartQuestions
from wattlease.adapters.kubernetes.tenants import PodFacts
from wattlease.kube.client import is_final, lacks_a_right
from wattlease.model.api import GRANT_LIFE_S
from wattlease.model.ports import SchedulerError

PODS_PER_PASS = 200
TO_BIND_S = GRANT_LIFE_S + 2.0
"""A granted pod that has no node by now is held again. The scheduler tries at least every 10 s."""
SET_ASIDE_S = 30.0
"""A pod whose gate could not be taken off is tried again after this long."""


class PodStarts:
    def __init__(self, gate: PodGate, cluster: ClusterApi, log: LogPort) -> None:
        self._gate, self._cluster, self._log = gate, cluster, log
        self._batches: dict[frozenset[PodShape], int] = {}
        """How many gangs of these shapes to ask for at once. It doubles with each grant."""
        self._granted_at: dict[str, float] = {}
        self._refused_at: dict[str, float] = {}
        """By gang."""
        self._failed: dict[str, tuple[float, SchedulerError]] = {}
        """By uid: when the API server last failed to take a pod's gate off, and why."""
        self._room = 0
        """How many more pods this pass may change."""

    def held(self, unplaced: list[PodFacts], now: float) -> list[PodFacts]:
        """Those that have no grant and are past our gate, or are about to be handed on."""
        self._granted_at = {x: at for x, at in self._granted_at.items() if now < at + TO_BIND_S}
        self._failed = {x: self._failed[x] for x in map(_uid, unplaced) if x in self._failed}
        loose = [facts for facts in unplaced if facts.gated and not is_gated(facts.pod)]
        to_hand_on = list(filter(_has_other_gates_too, unplaced))
        loose += to_hand_on[: max(MOST_HELD // 2 - len(loose), 0)]
        return [facts for facts in loose if _uid(facts) not in self._granted_at]

    def granted(self, unplaced: list[PodFacts]) -> list[PodFacts]:
        return [facts for facts in unplaced if _uid(facts) in self._granted_at]

    def waiting(self, unplaced: list[PodFacts], held: list[PodFacts], now: float) -> list[PodFacts]:
        """Those that need only a grant. It would lapse with no node free, or at another gate."""
        refused = [x for x in held if not (x.pod.spec.scheduling_gates or _is_unschedulable(x))]
        gated = (facts for facts in unplaced if facts.pod.spec.scheduling_gates == (GATE,))
        return refused + [facts for facts in gated if not self._is_set_aside(facts, now)]

    def admit(
        self,
        waiting: list[PodFacts],
        unplaced: list[PodFacts],
        questions: StartQuestions,
        holding: bool,
        now: float,
    ) -> None:
        """`waiting` come oldest first. `holding`: some commitment needs the gate."""
        stuck = [facts for facts in unplaced if holding and _is_unschedulable(facts)]
        stuck_shapes = set(map(questions.shape, stuck))
        queues = self._queues(waiting, stuck, questions)
        self._batches = {x: size for x, size in self._batches.items() if x in queues}
        # Each queue that is asked for goes to the back, so that refusals starve no other.
        order = [*(x for x in queues if x not in self._batches), *self._batches]
        self._room, refusals = PODS_PER_PASS, 0
        for shapes in order:
            if self._room <= 0 or refusals >= REFUSALS_PER_PASS:
                break
            queue, size = queues[shapes], self._batches.pop(shapes, 1)
            size = size if stuck_shapes.isdisjoint(shapes) or not is_gated(queue[0][0].pod) else 1
            while queue and self._room > 0:
                if not self._start(queue[:size], questions, now):
                    size, refusals = max(size // 2, 1), refusals + 1
                    break
                queue, size = queue[size:], min(2 * min(size, len(queue)), PODS_PER_PASS)
                if holding:  # The next pass shows whether the scheduler has found nodes for them.
                    break
            self._batches[shapes] = size
        if lacking := next((x for _, x in self._failed.values() if lacks_a_right(x)), None):
            raise SchedulerError(str(lacking))

    def hand_on(self, held: list[PodFacts], is_safe: Callable[[str], bool], now: float) -> None:
        """Take our gate off pods that have another too, since its owner may wait to be the last.

        `is_safe` says of a uid that the pod is held instead, or that the gate is open.
        """
        self._room = PODS_PER_PASS
        for facts in filter(_has_other_gates_too, held):
            if self._room > 0 and is_safe(_uid(facts)) and not self._is_set_aside(facts, now):
                self._ungate([facts], now)

    def _start(self, gangs: list[list[PodFacts]], questions: StartQuestions, now: float) -> bool:
        """False if the leader refuses. A grant takes room, so none goes to a pod that is stuck."""
        doubtful = [facts for gang in gangs for facts in gang if _uid(facts) in self._failed]
        self._ungate(doubtful, now, only_try=True)
        able = ([facts for facts in gang if _uid(facts) not in self._failed] for gang in gangs)
        gangs = list(filter(None, able))
        request = questions.request(gangs)
        if request and not is_granted("kubernetes", request, self._cluster, self._log):
            if len(gangs) == 1:
                self._refused_at[gangs[0][0].gang] = now
            return False
        if through := self._ungate([facts for gang in gangs for facts in gang], now):
            self._granted_at.update(dict.fromkeys(map(_uid, through), now))
            self._log("let_through", pods=len(through), first=through[0].gang)
        return True

    def _ungate(self, pods: list[PodFacts], now: float, only_try: bool = False) -> list[PodFacts]:
        """Gives those that are past our gate. A failure that may have been slow ends the pass."""
        through = []
        for number, facts in enumerate(pods):
            self._room -= 1
            try:
                if is_gated(facts.pod):
                    self._gate.let_through(facts.pod, only_try)
            except SchedulerError as error:
                metadata = facts.pod.metadata
                self._log(
                    "not_ungated", pod=f"{metadata.namespace}/{metadata.name}", why=str(error)
                )
                self._failed[metadata.uid] = now, error
                if not is_final(error):
                    peers = (_uid(x) for x in pods[number:] if x.gang == facts.gang)
                    self._failed.update(dict.fromkeys(peers, (now, error)))
                    self._room = 0
                    break
            else:
                self._failed.pop(_uid(facts), None)
                through.append(facts)
        return through

    def _is_set_aside(self, facts: PodFacts, now: float) -> bool:
        if (failure := self._failed.get(_uid(facts))) is None:
            return False
        return 0 <= now - failure[0] < (SET_ASIDE_S if is_final(failure[1]) else TO_BIND_S)

    def _queues(
        self, waiting: list[PodFacts], stuck: Collection[PodFacts], questions: StartQuestions
    ) -> dict[frozenset[PodShape], list[list[PodFacts]]]:
        """The gangs that are worth asking for, by the shapes of their pods.

        While a granted pod finds no node, others like it would probably find none either, so they
        wait unless they are of its gang. The fault may be its own, so that ends with its grant.
        """
        lately = {questions.shape(x) for x in stuck if _uid(x) in self._granted_at}
        stuck_gangs = {facts.gang for facts in stuck}
        stuck_owners = {facts.pod.owner for facts in stuck} - {None}
        gangs = defaultdict(list)
        for facts in waiting:
            gangs[facts.gang].append(facts)
        self._refused_at = {x: at for x, at in self._refused_at.items() if x in gangs}

        def turn(name: str) -> tuple[float, bool]:
            pod = gangs[name][0].pod
            return self._refused_at.get(name, 0.0), is_gated(pod) and pod.owner in stuck_owners

        queues = defaultdict(list)
        for name in sorted(gangs, key=turn):
            shapes = frozenset(map(questions.shape, gangs[name]))
            has_found_a_node = not is_gated(gangs[name][0].pod)
            if has_found_a_node or name in stuck_gangs or lately.isdisjoint(shapes):
                queues[shapes].append(gangs[name])
        return queues


def _uid(facts: PodFacts) -> str:
    return facts.pod.metadata.uid


def _has_other_gates_too(facts: PodFacts) -> bool:
    return len(facts.pod.spec.scheduling_gates) > 1 and is_gated(facts.pod)


def _is_unschedulable(facts: PodFacts) -> bool:
    return any(each.reason == "Unschedulable" for each in facts.pod.status.conditions)
