"""The leader's care of checkpoint copies: where they go, fences, audits and repairs.

A copy manager lives for one term and stores nothing. It rebuilds its view by auditing every store.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import combinations
from math import inf
from random import Random

from msgspec.structs import replace

from wattlease.control.copies.census import COPIES, Census
from wattlease.control.copies.papers import Papers
from wattlease.control.copies.repair import Repairs
from wattlease.control.copies.salvage import Salvage
from wattlease.control.copies.store_link import (
    GONE_S,
    LIVE_S,
    VOUCH_S,
    Facts,
    StoreLink,
    Walk,
    expected_keys,
)
from wattlease.ledger.records import JobRecord, State
from wattlease.model.copies import Fetched, FromStore, Relocation, Sync, ToStore
from wattlease.model.jobs import Shard, ShardKey
from wattlease.model.site import Site
from wattlease.model.spread import Spread
from wattlease.model.views import StorageView, StoreRoom

TICK_BUDGET = 9000
"""Jobs and shards looked at in one tick, over all stores."""
MESSAGE_BUDGET = 1500


def _free_gb(link: StoreLink) -> float:
    return link.room.free_gb if link.room else inf


class CopyManager:
    def __init__(
        self,
        site: Site,
        state: State,
        term: int,
        send: Callable[[str, ToStore], None],
        relocate: Callable[[list[Relocation]], None],
        rng: Random,
        now: float,
    ) -> None:
        self._state = state
        self._facts = Facts(state, term)
        self._send = send
        self._rng = rng
        self._stores = [StoreLink(store.name, self._facts, now) for store in site.stores]
        self._links = {link.name: link for link in self._stores}
        """Also stores that the log names and the site no longer has."""
        self._budget = min(MESSAGE_BUDGET, 1 + TICK_BUDGET // max(1, len(self._stores)))
        self._first_look = Walk(state)
        self._census = Census(state)
        self.papers = Papers(state, [link.name for link in self._stores])
        self.salvage = Salvage(state, [link.name for link in self._stores], self.papers)
        self._spread = Spread(site.stores)
        self._store_gb_per_s = site.storage_gb_per_s / max(len(site.stores), 1)
        self._repairs = Repairs(
            self._census, self._links, self._spread, send, relocate, rng, self._fetch_s
        )
        self._chosen: dict[StoreLink, int] = {}

    def _fetch_s(self, key: ShardKey) -> float:
        """For one copy, which takes half of the bandwidth that a save of both does."""
        spec = self._state.jobs[key.job].spec
        return spec.checkpoint_gb / spec.servers / 2 / self._store_gb_per_s

    def receive(self, store: str, message: FromStore, now: float) -> None:
        link = self._links.get(store)
        if link is None:
            return
        if isinstance(message, Fetched):
            self._repairs.fetched(store, message, now)
            return
        unheard = link.boot != message.boot
        restarted = unheard and link.boot is not None
        if (question := link.answered(message, now)) is not None:
            self._record(link, question, message.missing)
            self._facts.claims.hear(store, question, message.held)
            self.salvage.hear(store, question, message.held)
            if restarted:
                self.papers.restarted(store)
            self.papers.hear(store, question.papers, message.papers)
            if unheard:  # It takes no write, and its copies are in doubt, until it is audited.
                self._ask(link, link.news(self._budget, now), now)
            self._hurry(link, now)

    def link_closed(self, peer: str) -> None:
        if link := self._links.get(peer):
            link.closed()

    def repairing_s(self, now: float) -> float:
        """For how much longer the repairs that have begun may keep a store busy."""
        return self._repairs.busy_s(now)

    def tick(self, now: float, yielding: bool, needed_at: float = inf) -> None:
        """No repair begins while `yielding`, nor one that would go on past `needed_at`."""
        self._index(now)
        for job in self._facts.claims.expire(now):
            self._tell(job)
        for link in self._links.values():
            link.expire(now)
            if link.gone:
                unheard = link.unheard_news(self._budget, now)
                self._record(link, unheard, list(expected_keys(unheard)))
        for link in self._stores:
            live = link.heard_within(LIVE_S, now)
            self._ask(link, link.news(self._budget, now) if live else link.probe(), now)
        self._repairs.tick(now, -inf if yielding else needed_at)

    def changed(self, job: JobRecord, now: float) -> None:
        self._census.index(job.number)
        self._census.review(job.number)
        if job.finished:
            self._facts.forget(job.number)
        for link in self._links.values():
            link.tell(job.number)

    def attempt_over(self, job: int, number: int) -> None:
        """This attempt and the job's earlier ones are in the ledger, or never will be."""
        self._facts.attempt_over(job, number)
        self._tell(job)

    def claim_previous(self, job: JobRecord, now: float) -> bool | None:
        """Whether the stores have all of its previous checkpoint. None until they have said."""
        if job.previous is None:
            return False
        if self._facts.claims.make(job.number, job.previous.number, now):
            self._tell(job.number)
        return self._facts.claims.is_whole(job, (x.name for x in self._stores if not x.gone))

    def survey(self, job: JobRecord) -> None:
        """Look for the checkpoints of a job that the roll call has found."""
        for link in self._links.values():
            link.check(job.number)

    def unsurveyed(self) -> list[str]:
        """The stores that have yet to say what they hold. One that is gone can be done without.

        Not so if another has come back empty, or on an old disk, since those two may have had both
        copies of a shard. Only a third can tell that a disk is old.
        """
        gone = [link.name for link in self._stores if link.gone]
        late = [
            link.name
            for link in self._stores
            if not link.gone and (link.unchecked != set() or not self.papers.has_listed(link.name))
        ]
        if len(gone) + len(self.papers.blank()) >= COPIES or len(self._stores) <= COPIES:
            late += gone
        elif gone and not late and self.salvage.lacks_a_checkpoint():
            late = gone
        return late or self._awaited_disks()

    def knows_former_inventory(self) -> bool:
        """Whether most stores have shown theirs, or no more is to be learned from the rest.

        Silence shows nothing. If every store is empty, that takes the operator's word.
        """
        shown = {link.name for link in self._stores if self.papers.has_shown_inventory(link.name)}
        witnesses = len(shown.difference(self.papers.blank()))
        if 2 * witnesses > len(self._stores) or (witnesses and len(shown) == len(self._stores)):
            return True
        return not self.unsurveyed()

    def all_are_empty(self) -> bool:
        return len(self.papers.blank()) == len(self._stores)

    def _awaited_disks(self) -> list[str]:
        """Empty or unlisted stores may have what is unfound. If all are empty, none can say so."""
        blank, roll_call = self.papers.blank(), self._state.roll_call
        unseen = blank + self.papers.unlisted()
        if not (roll_call and (unseen := [x for x in unseen if x not in roll_call.excused])):
            return []
        unwitnessed = self.all_are_empty() and not self.salvage.has_heard_of_any()
        return unseen if unwitnessed or self.salvage.lacks_a_checkpoint() else []

    def may_find_more(self, job: JobRecord) -> bool:
        """Whether the roll call may yet log a checkpoint of this job."""
        awaited = self._state.awaits_roll_call(job)
        return awaited and bool(self.unsurveyed() or self.salvage.is_unjudged(job.number))

    def audit(self, now: float) -> None:
        for link in self._stores:
            link.audit(now)

    def choose(self, now: float) -> tuple[str, ...]:
        """Stores for one shard: the two that should take it, then some to fall back on."""
        able = self._able(now)
        if len(audited := [link for link in able if not link.unchecked]) >= COPIES:
            able = audited
        if able != list(self._chosen):
            # Otherwise a store that was away would get every shard until it had caught up.
            self._chosen = dict.fromkeys(able, 0)
        if len(able) < 2:
            return tuple(link.name for link in able)
        able.sort(key=lambda link: self._chosen[link] + self._rng.random())
        prompt = [link.name for link in able if not link.stalled]
        stalled = [link.name for link in able if link.stalled]
        chosen: list[str] = []
        # The third is to stand in for the second, and the fourth for the first.
        for holder in (None, 0, 0, 1):
            beside = None if holder is None else chosen[min(holder, len(chosen) - 1)]
            partners = [
                x for some in (prompt, stalled) for x in self._spread.partners(beside, some)
            ]
            chosen += [name for name in partners if name not in chosen][:1]
        for name in chosen[:COPIES]:
            self._chosen[self._links[name]] += 1
        # If any two machines have room for the shard, the two with the most do.
        rest = [link for link in able if link.room and link.name not in chosen]
        roomiest = [link.name for link in sorted(rest, key=_free_gb, reverse=True)]
        return *chosen, *(self._spread.pair(roomiest) or roomiest[:1])

    def takes_shards(self, now: float) -> bool:
        return self._spread.pair(link.name for link in self._able(now)) is not None

    def vouches(self, shard: Shard, boots: Sequence[int], now: float) -> bool:
        """Whether two machines gave receipts, and neither has restarted or fallen silent since."""
        if self._spread.pair(shard.stores) is None or len(boots) != len(shard.stores):
            return False
        links = [self._links.get(name) for name in shard.stores]
        return all(
            link is not None and link.boot == boot and link.heard_within(VOUCH_S, now)
            for link, boot in zip(links, boots, strict=True)
        )

    def fenced(self, job: JobRecord, now: float) -> bool:
        """Whether every live store rejects the job's older tokens. Asking hurries them."""
        behind = [
            link
            for link in self._stores
            if not link.silent(now) and link.tokens.get(job.number, 0) < job.token
        ]
        for link in behind:
            link.hurry(job.number)
            self._hurry(link, now)
        return not behind

    def up(self, now: float) -> dict[str, bool]:
        return {link.name: link.heard_within(LIVE_S, now) for link in self._stores}

    def room_gb(self, now: float) -> float:
        """How much more can be checkpointed, in two copies, with any store lost if none is yet."""
        live = [link for link in self._stores if link.heard_within(LIVE_S, now)]
        left = combinations(live, min(len(live), max(len(self._stores) - 1, 0)))
        return min(map(self._room_on_gb, left))

    def _room_on_gb(self, links: Iterable[StoreLink]) -> float:
        by_machine: defaultdict[str, float] = defaultdict(float)
        for link in (link for link in links if link.has_room):
            by_machine[self._spread.machine(link.name)] += _free_gb(link)
        free_gb = sorted(by_machine.values())
        return min(sum(free_gb) / COPIES, sum(free_gb[:-1]))

    def view(self, needed_gb: float, now: float) -> StorageView:
        room_gb = self.room_gb(now)
        stores = [
            StoreRoom(link.name, link.room.free_gb, link.room.size_gb, not link.has_room)
            for link in self._stores
            if link.room and link.heard_within(LIVE_S, now)
        ]
        unchecked = [link.name for link in self._stores if self._doubted(link)]
        kept_gb = self._census.kept_bytes() / 1e9
        return StorageView(
            None if room_gb == inf else room_gb,
            needed_gb,
            kept_gb,
            stores,
            unchecked,
            self._state.unknown_jobs,
        )

    def counts(self) -> tuple[int, int]:
        """How many jobs' checkpoints may have a shard with one copy, and how many have none.

        A copy counts only while its store is heard, and has shown it since it last started.
        """
        doubted = set[int]().union(*(self._doubted(link) for link in self._links.values()))
        single, lost = self._census.counts(doubted, self._may_have_later)
        return single + len(self._first_look), lost

    def _may_have_later(self, number: int) -> bool:
        """In a roll call, the log's checkpoint may be gone because a later one replaced it."""
        if not self._state.roll_call:
            return False
        unheard = (link for link in self._stores if not link.gone)
        return self.salvage.has_later(number) or any(x.not_shown({number}) for x in unheard)

    def copies(self, job: JobRecord) -> int:
        """Of the job's least-copied shard."""
        if job.checkpoint is None:
            return 0
        names = {name for shard in job.checkpoint.shards for name in shard.stores}
        links = [self._links.get(name) for name in names]
        sure = all(link and not link.not_shown({job.number}) for link in links)
        return min(self._census.least_copies(job.number), COPIES if sure else 1)

    def _tell(self, job: int) -> None:
        for link in self._stores:
            link.tell(job)

    def _able(self, now: float) -> list[StoreLink]:
        return [link for link in self._stores if link.has_room and link.heard_within(LIVE_S, now)]

    def _doubted(self, link: StoreLink) -> set[int]:
        return link.not_shown(self._census.named[link.name])

    def _ask(self, link: StoreLink, sync: Sync, now: float) -> None:
        sync = replace(sync, papers=self.papers.news(link.name, now))
        link.sent(sync, now)
        self._send(link.name, sync)

    def _hurry(self, link: StoreLink, now: float) -> None:
        if link.hurried:
            self._ask(link, link.urgent_news(self._budget), now)

    def _record(self, link: StoreLink, question: Sync, missing: Sequence[ShardKey]) -> None:
        if self._spread.shares_machines:
            missing = [*missing, *self._doubled(link.name, question)]
        self._census.record(link.name, (fence.job for fence in question.fences), missing)
        self._repairs.want(missing)

    def _doubled(self, store: str, question: Sync) -> Iterator[ShardKey]:
        """A second copy on one machine counts as missing, so that it is made on another."""
        for key in expected_keys(question):
            shard = self._census.shard(key)
            if shard and shard.stores[-1] == store and self._spread.pair(shard.stores) is None:
                yield key

    def _index(self, now: float) -> None:
        """A store that the log names and the site file lacks counts as gone at once."""
        if self._first_look.done:
            return
        for number in self._first_look.page(MESSAGE_BUDGET)[0]:
            self._census.index(number)
        for name in sorted(self._census.named.keys() - self._links.keys()):
            self._links[name] = StoreLink(name, self._facts, now - 2 * GONE_S)
