"""Taking checkpoints: all shards or nothing, acknowledged only once the log has the manifest."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask, fitting, select
from wattlease.control.copies.census import COPIES
from wattlease.control.copies.manager import CopyManager
from wattlease.control.decisions import Decisions
from wattlease.control.outbox import Outbox
from wattlease.control.ramp.claims import Cause, Priority
from wattlease.control.ramp.desk import RampDesk
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.entries import JobCheckpointed, JobStaying, Rehearsed, SavesFailing, WentBack
from wattlease.ledger.records import JobRecord
from wattlease.model.copies import first_number
from wattlease.model.jobs import Manifest
from wattlease.model.leases import Phase
from wattlease.model.site import Site
from wattlease.model.succession import why_behind
from wattlease.model.tasks import LacksRoom, Release, Save, Saved, Written
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

Size = TypeVar("Size", float, Floats)
Needed = Callable[[SiteSnapshot, int], bool]
"""Whether an event needs this server to be emptied."""

ASK_AGAIN_S = 0.5
VOUCH_S = 2.0
RETRY_S = 3.0
LONGEST_RETRY_S = 60.0
"""Each try costs the job a write, so routine ones that keep failing come ever less often."""
WORK_FOR_A_STOP = 3
"""An unmodified program is stopped for each try, and must load again. So between routine tries it
works for this many times as long as the last one took, but for `PATIENCE_S` at most."""
PATIENCE_S = 600.0
"""How long a job may take to reach a safe point and write its files."""
RESUME_PATIENCE_S = 60.0
ROUTINE_S = 0.6
"""Routine checkpoints in flight may add up to this many seconds of the storage's bandwidth."""
SLOW_S = 10.0
"""One that outlasts its transfer by this is waiting for its job, and no longer counts."""
LONGEST_TURN_S = 60.0
"""Nor does any count for longer than this, since its size is only its owner's word."""
MAX_ATTEMPTS = 2000
OVERDUE_S = 10.0
"""A checkpoint often waits a few seconds for its turn. After this long, its job says why."""


def transfer_s(size_gb: Size, site: Site) -> Size:
    """The longest that a checkpoint should take to reach the stores."""
    return 2 * len(site.stores) * size_gb / site.storage_gb_per_s


def _why_behind_the_log(job: JobRecord, saved: Saved) -> str:
    """The rank's own server may have forgotten what was acknowledged."""
    if (last := job.checkpoint) is None or saved.resumed is None:
        return ""
    began_with = last.number if last.token != job.token else 0
    return why_behind(saved.progress_s, saved.resumed or began_with, last.number, last.progress_s)


def _able(snapshot: SiteSnapshot, at: list[int] | slice) -> Mask:
    """Which of these servers could take an order to save."""
    able = snapshot.responsive[at] & snapshot.current[at] & snapshot.running[at]
    able &= snapshot.run[at] | snapshot.declines_pause[at]
    phase = snapshot.phase[at]
    return able & (phase >= Phase.RUNNING.value) & (phase <= Phase.HELD.value)


@dataclass
class Attempt:
    job: JobRecord
    token: int
    number: int
    hold: bool
    began: LeaseTime
    servers: list[int]
    asks: int
    asked: dict[int, Save] = field(default_factory=dict)
    written: set[int] = field(default_factory=set)
    saved: dict[int, Saved] = field(default_factory=dict)
    asked_at: LeaseTime = LONG_AGO
    whole_at: LeaseTime | None = None
    logged: bool = False


@dataclass
class Setback:
    """An instance's last attempt failed."""

    job: JobRecord
    token: int
    number: int
    why: str
    cause: str = ""
    count: int = 1
    hold: bool = False


@dataclass(eq=False)
class Checkpoints:
    inventory: Inventory
    allocations: Allocations
    server_table: ServerTable
    grants: Grants
    copy_manager: CopyManager
    ramp: RampDesk
    decisions: Decisions
    clock: CalendarClock
    outbox: Outbox
    unpromised_gb: Callable[[SiteSnapshot], float]

    def __post_init__(self) -> None:
        self._number = first_number(self.server_table.term)
        self.attempts: dict[int, Attempt] = {}
        self._setbacks: dict[int, Setback] = {}
        self._leaving_since: dict[int, LeaseTime] = {}
        self._hindered: dict[int, tuple[LeaseTime, str]] = {}
        """By job: until when a server's word stands that it cannot leave, and why it cannot."""
        count = self.inventory.count
        self._lossy_order = np.zeros(count, np.uint64)
        self._wanted_at = np.full(count, LONG_AGO)
        self._not_before = np.full(count, LONG_AGO)
        self._routine_after = np.full(count, LONG_AGO)
        self._released_at = np.full(count, LONG_AGO)
        self._requested_token = np.zeros(count, np.uint32)
        self._lots = np.random.default_rng(self.server_table.term).random(count)
        self._attempting = np.zeros(count, bool)
        self._unreleased = np.zeros(count, bool)
        """It was told to hold for a move that is now off, so its release is a rise."""

    def request(self, job: JobRecord) -> None:
        head = self.allocations.servers_of[job.number][0]
        self._requested_token[head], self._routine_after[head] = job.token, LONG_AGO

    def setback(self, job: JobRecord) -> Setback | None:
        setback = self._setbacks.get(job.number)
        return setback if setback and setback.token == job.token else None

    def why_overdue(self, job: JobRecord, snapshot: SiteSnapshot) -> str:
        """Why no attempt has begun at a checkpoint that is due; nothing if none is."""
        servers, now = self.allocations.servers_of[job.number], snapshot.now
        overdue_s = self.clock.seconds(now) - self.allocations.checkpoint_due[servers[0]]
        launched = snapshot.current[servers] & (snapshot.phase[servers] >= Phase.RUNNING.value)
        if overdue_s < OVERDUE_S or job.number in self.attempts or not launched.all():
            return ""
        if not _able(snapshot, servers).all():
            return "a rank is paused or silent"
        if not self.copy_manager.takes_shards(now):
            return "fewer than two stores can take it"
        if not len(self._with_room(np.array(servers[:1]), snapshot)):
            return "the stores' last room is kept for jobs that an event must park"
        return "it waits for its turn at the stores, or under the ramp limit"

    def holding(self) -> Mask:
        """The servers whose ranks may have been told to stand still once they have saved."""
        return self.allocations.leaving | self._unreleased

    def urgent(self, now: LeaseTime) -> bool:
        """Whether a leaving job is using the storage, so that all else should wait."""
        return any(attempt.hold for attempt in self._flying(now))

    def _flying(self, now: LeaseTime) -> list[Attempt]:
        """A job that tries to leave again after a failure holds up no other."""
        attempts = [x for x in self.attempts.values() if not (x.hold and self.setback(x.job))]
        return [x for x in attempts if now < min(self._due_by(x), x.began + LONGEST_TURN_S)]

    def _due_by(self, attempt: Attempt) -> LeaseTime:
        return attempt.began + SLOW_S + self._transfer_s(attempt.job)

    def resting(self, now: LeaseTime) -> Mask:
        """The servers whose job's last attempt failed a moment ago."""
        return self._not_before > now

    def tick(self, snapshot: SiteSnapshot, limited: Mask, parking: bool, needed: Needed) -> None:
        """While `parking`, the storage belongs to the jobs that are leaving.

        No save is begun in order to park a job, unless that is still `needed`.
        """
        now = snapshot.now
        unfit = snapshot.units.servers(snapshot.units.tally(~_able(snapshot, slice(None))) > 0)
        for attempt in list(self.attempts.values()):
            if not (attempt.hold or attempt.whole_at) and (
                parking or attempt.job.state == "leaving"
            ):
                self._give_up(attempt, "a job that is leaving goes first", now, rest_s=0.0)
            else:
                self._go_on(attempt, bool(unfit[attempt.servers[0]]), snapshot)
        self._begin_for_leaving(snapshot, unfit, needed)
        awaiting_room = self._release_forgotten(snapshot)
        if not (parking or awaiting_room or self.urgent(now)):
            restoring = bool((snapshot.phase == Phase.FETCHING.value).any())
            self._begin_routine(snapshot, unfit, limited | restoring)
        self._ask(snapshot, parking)
        self.ramp.saves_under_way(self._attempting, now)
        self._setbacks = {number: x for number, x in self._setbacks.items() if x.job.placed}
        self._hindered = {number: x for number, x in self._hindered.items() if x[0] > now}

    def written(self, server: int, word: Written | Saved, now: LeaseTime) -> None:
        """Ranks go on once all have their files, but one that exits to save must load again."""
        attempt = self.attempts.get(int(self.allocations.number[server]))
        if attempt is None or (attempt.token, attempt.number) != (word.token, word.number):
            return
        if not (server in attempt.written or attempt.hold or attempt.job.spec.on_exit):
            attempt.written.add(server)
            if len(attempt.written) == len(attempt.servers):
                self.ramp.save_written(attempt.servers, now)

    def saved(self, server: int, saved: Saved, now: LeaseTime) -> None:
        if saved.went_back:
            self._note_loss(server, saved)
        if saved.rehearsal == "failed":
            self._note_rehearsal(server, saved)
        attempt = self.attempts.get(int(self.allocations.number[server]))
        if attempt is None or (attempt.token, attempt.number) != (saved.token, saved.number):
            self._explain(server, saved)
            self._answer_late(server, saved)
            return
        self.server_table.saves.answer(server)
        if attempt.logged:
            return
        if saved.shard and (cause := _why_behind_the_log(attempt.job, saved)):
            saved = replace(saved, shard=None, cause=cause)
        if saved.shard is None:
            self._give_up(attempt, "a shard could not be written", now)
            if (setback := self.setback(attempt.job)) and setback.count > 1:
                self._distrust(attempt.job)
            self._explain(server, saved)
            return
        attempt.saved[server] = saved
        self.written(server, saved, now)  # The earlier word may have been lost.
        if len(attempt.saved) == len(attempt.servers):
            self._log(attempt, now)

    def _answer_late(self, server: int, saved: Saved) -> None:
        """The rank never heard how its attempt ended. A store may have been lost since."""
        job = self.allocations.job_on(server)
        if job is None or (job.token, job.state) != (saved.token, "running") or not saved.shard:
            return
        if job.checkpoint is None or self.copy_manager.copies(job) >= COPIES:
            self._release(job, [server], saved.number)

    def _note_loss(self, server: int, saved: Saved) -> None:
        """Once for each order, though every rank may answer it many times."""
        job, head = self.allocations.job_on(server), self.allocations.head[server]
        if job and self._lossy_order[head] != saved.number:
            self._lossy_order[head] = saved.number
            change = WentBack(job.number, saved.token, saved.went_back)
            self.decisions.decide(change, change)

    def _note_rehearsal(self, server: int, saved: Saved) -> None:
        job = self.allocations.job_on(server)
        if job is None or job.token != saved.token or job.spec.on_exit is None:
            return
        if saved.rehearsal not in ("due", job.rehearsal) and not job.is_never_told:
            change = Rehearsed(job.number, job.token, saved.rehearsal == "passed")
            self.decisions.decide(change, change)

    def wants_save(self, server: int, token: int, now: LeaseTime) -> None:
        """Each checkpoint stops the ranks that still work, so those that end together share one."""
        job, head = self.allocations.job_on(server), self.allocations.head[server]
        rested = self._wanted_at[head] < now - LONGEST_RETRY_S and not self._attempting[server]
        if job and rested and (job.token, job.state) == (token, "running"):
            self._wanted_at[head], self._requested_token[head] = now, token

    def why_stays(self, job: JobRecord, now: LeaseTime) -> str:
        until, why = self._hindered.get(job.number, (LONG_AGO, ""))
        return why if now < until and job.number not in self.attempts else ""

    def lacks_room(self, server: int, reply: LacksRoom, now: LeaseTime) -> None:
        """A save under way takes room itself, and will soon show whether there is enough."""
        job, token = self.allocations.job_on(server), reply.token
        if job and job.token == token and job.spec.can_save:
            why = reply.cause or "the disk has no room for its checkpoint"
            until = now + self.inventory.site.timing.silent_s
            self._hindered[job.number] = until, f"{why}, on {self.inventory.names[server]}"
        counted_on = self.allocations.traits_on(server).parkable
        counted_on &= not (self.allocations.left_alone[server] or self._attempting[server])
        if job and counted_on and (job.token, job.state) == (token, "running"):
            self._distrust(job)

    def _explain(self, server: int, saved: Saved) -> None:
        """The rank that knows the cause may not be the first to answer."""
        setback = self._setbacks.get(int(self.allocations.number[server]))
        if setback and setback.number == saved.number and saved.cause and not setback.cause:
            setback.why += f" on {self.inventory.names[server]}"
            setback.cause = saved.cause

    def _begin(self, job: JobRecord, now: LeaseTime) -> None:
        self._number += 1
        servers = self.allocations.servers_of[job.number]
        hold = job.state == "leaving"
        self.attempts[job.number] = Attempt(
            job, job.token, self._number, hold, now, servers, job.asks
        )
        self._attempting[servers] = True
        # A store that has just started refuses the job until it is told of it. Asking tells it.
        self.copy_manager.fenced(job, now)

    def _begin_for_leaving(self, snapshot: SiteSnapshot, unfit: Mask, needed: Needed) -> None:
        now = snapshot.now
        leaving = [job for job in self.allocations.departing.values() if job.state == "leaving"]
        since = self._leaving_since
        self._leaving_since = {job.number: since.get(job.number, now) for job in leaving}
        stores = bool(leaving) and self.copy_manager.takes_shards(now)
        for job in leaving:
            if job.number in self.attempts or job.number in self.decisions:
                continue
            servers = self.allocations.servers_of[job.number]
            if job.is_never_told or (job.why == "parked" and not needed(snapshot, servers[0])):
                self.decisions.decide(job.number, JobStaying(job.number, job.token))
            elif stores and not unfit[servers[0]] and self._not_before[servers[0]] <= now:
                self._begin(job, now)
            elif now - self._leaving_since[job.number] > RESUME_PATIENCE_S or (
                job.why == "parked" and snapshot.silent[servers].any()
            ):
                self._not_before[servers] = now + RETRY_S
                self.decisions.decide(job.number, JobStaying(job.number, job.token))

    def _begin_routine(self, snapshot: SiteSnapshot, unfit: Mask, limited: Mask) -> None:
        now = snapshot.now
        allocations = self.allocations
        overdue_s = self.clock.seconds(now) - allocations.checkpoint_due
        requested = self._requested_token == allocations.token
        # Under a limit, beside a tight reserve, or during restores, it waits one more period.
        wanted = requested | (overdue_s > select(limited, allocations.checkpoint_every_s, 0.0))
        # A rehearsal does not, since a program that fails it loses all that it has not saved.
        rehearsing = allocations.unrehearsed & (overdue_s > 0)
        wanted |= rehearsing
        wanted &= ~(
            unfit
            | self._attempting
            | allocations.leaving
            | allocations.stopping
            | self.resting(now)
        )
        heads: Ints = np.flatnonzero(wanted & snapshot.has_job)
        heads = self._with_room(heads[self._routine_after[heads] <= now], snapshot)
        if not len(heads) or len(self.copy_manager.choose(now)) < 2:
            return
        # Rehearsals that an earlier leader left go by lot. In a fixed order, a slow one that each
        # new leader begins again would keep out all those behind it.
        inherited = rehearsing[heads] & (overdue_s[heads] > now - self.server_table.since)
        lots = self._lots[heads] * inherited
        heads = heads[np.lexsort((-overdue_s[heads], -lots, ~rehearsing[heads], ~requested[heads]))]
        if (
            sum(x.began + LONGEST_TURN_S < now < self._due_by(x) for x in self.attempts.values())
            > 1
        ):
            # They may really be that large, and more like them would only make all time out.
            sizes_gb = snapshot.allocations.checkpoint_gb[heads]
            heads = heads[SLOW_S + transfer_s(sizes_gb, self.inventory.site) <= LONGEST_TURN_S]
        flying = self._flying(now)
        room_gb = ROUTINE_S * self.inventory.site.storage_gb_per_s
        room_gb -= sum(attempt.job.spec.checkpoint_gb for attempt in flying)
        count = max(fitting(snapshot.allocations.checkpoint_gb[heads], room_gb), not flying)
        heads = heads[: min(count, MAX_ATTEMPTS - len(self.attempts))]
        pressing = requested[heads] | (overdue_s > 2 * allocations.checkpoint_every_s)[heads]
        pressing |= rehearsing[heads]
        for head in self.ramp.claim_saves(heads, snapshot, pressing).tolist():
            if (job := allocations.job_on(head)) and job.spec.can_save:
                self._begin(job, now)

    def _with_room(self, heads: Ints, snapshot: SiteSnapshot) -> Ints:
        """Without the first checkpoints that would take the room for promised parking."""
        sizes_gb = snapshot.allocations.checkpoint_gb
        if not len(heads) or self.copy_manager.room_gb(snapshot.now) >= 2 * sizes_gb.sum():
            return heads
        begun = (x.job for x in self.attempts.values() if not (x.hold or x.job.checkpoint))
        left_gb = self.unpromised_gb(snapshot) - sum(job.spec.checkpoint_gb for job in begun)
        fits = np.ones(len(heads), bool)
        for place, job in enumerate(map(self.allocations.job_on, heads.tolist())):
            if job and not job.checkpoint:
                fits[place] = job.spec.checkpoint_gb <= left_gb
                left_gb -= job.spec.checkpoint_gb * fits[place]
        return heads[fits]

    def _ask(self, snapshot: SiteSnapshot, parking: bool) -> None:
        """Ask the ranks that have not been asked, as far as there is power for their writes."""
        now = snapshot.now
        unasked = [
            (attempt, server)
            for attempt in self.attempts.values()
            if len(attempt.asked) < len(attempt.servers)
            for server in attempt.servers
            if server not in attempt.asked
        ]
        if not unasked:
            self.ramp.book.withdraw(Cause.WRITE)
            return
        servers = np.array([server for _, server in unasked])
        promised = parking and any(attempt.hold for attempt, _ in unasked)
        priority = Priority.PROMISED if promised else Priority.ORDINARY
        count = self.ramp.claim(
            Cause.WRITE, servers, snapshot.checkpoint_rise_w(servers), now, priority
        )
        for attempt, server in unasked[:count]:
            stores = self.copy_manager.choose(now)
            last = attempt.job.checkpoint.number if attempt.job.checkpoint else 0
            save = Save(attempt.token, attempt.number, attempt.hold, stores, acknowledged=last)
            attempt.asked[server], attempt.asked_at = save, now
            self._give(server, save, now)

    def _give(self, server: int, save: Save, now: LeaseTime) -> None:
        self.grants.give(server, save)
        self.server_table.saves.ask(server, now)

    def _go_on(self, attempt: Attempt, unfit: bool, snapshot: SiteSnapshot) -> None:
        job, now = attempt.job, snapshot.now
        if attempt.logged:
            return
        if job.token != attempt.token or job.state not in ("running", "leaving"):
            self._end(attempt)
        elif attempt.whole_at is not None:
            self._log(attempt, now)
        elif unfit:
            self._give_up(attempt, "a rank is paused or silent", now)
        elif now - attempt.began > PATIENCE_S + self._save_s(attempt):
            self._give_up(attempt, "it took too long", now)
            self._distrust(job)
        elif now - attempt.asked_at > ASK_AGAIN_S:
            self._ask_again(attempt, snapshot)

    def _ask_again(self, attempt: Attempt, snapshot: SiteSnapshot) -> None:
        """A rank that never got its order begins to write only now, and needs room again."""
        now = attempt.asked_at = snapshot.now
        servers = np.array([x for x in attempt.asked if x not in attempt.saved], int)
        unbegun = snapshot.phase[servers] == Phase.RUNNING.value
        if len(lost := servers[unbegun]):
            priority = Priority.PROMISED if attempt.hold else Priority.ORDINARY
            rise_w = snapshot.checkpoint_rise_w(lost)
            lost = lost[: self.ramp.claim(Cause.WRITE, lost, rise_w, now, priority)]
        for server in np.append(servers[~unbegun], lost).tolist():
            self._give(server, attempt.asked[server], now)

    def _save_s(self, attempt: Attempt) -> float:
        """How long it may take to reach a safe point, and then to send its files."""
        return self.allocations.traits_on(attempt.servers[0]).save_s + self._transfer_s(attempt.job)

    def _transfer_s(self, job: JobRecord) -> float:
        return transfer_s(job.spec.checkpoint_gb, self.inventory.site)

    def _log(self, attempt: Attempt, now: LeaseTime) -> None:
        attempt.whole_at = attempt.whole_at or now
        parts = [attempt.saved[server] for server in attempt.servers]
        if not all(x.shard and self.copy_manager.vouches(x.shard, x.boots, now) for x in parts):
            if now - attempt.whole_at > VOUCH_S:
                self._give_up(attempt, "a store that holds a shard has gone", now)
            return
        shards = tuple(part.shard for part in parts if part.shard)
        progress_s = min(part.progress_s for part in parts)
        manifest = Manifest(attempt.number, attempt.token, progress_s, shards)
        change = JobCheckpointed(attempt.job.number, manifest, attempt.hold, attempt.asks)

        def try_again() -> None:
            attempt.logged = False

        attempt.logged = True
        self.decisions.append(change, "", lambda: self._acknowledge(attempt), try_again)
        # A pass puts the next save off for a whole period, so it counts only with its checkpoint.
        for server, saved in attempt.saved.items():
            self._note_rehearsal(server, saved)

    def _acknowledge(self, attempt: Attempt) -> None:
        self._end(attempt)
        self._requested_token[attempt.servers[0]] = 0
        self._setbacks.pop(attempt.job.number, None)
        if attempt.job.state != "stopping":  # Then the order to stop carries the news.
            self._let_go(attempt)

    def _give_up(self, attempt: Attempt, why: str, now: LeaseTime, rest_s: float = RETRY_S) -> None:
        job = attempt.job
        self.outbox.log("checkpoint given up", job=job.id, why=why)
        self._end(attempt)
        self._not_before[attempt.servers] = now + rest_s
        if rest_s:
            count = last.count + 1 if (last := self.setback(job)) else 1
            self._setbacks[job.number] = Setback(
                job, job.token, attempt.number, why, count=count, hold=attempt.hold
            )
            wait_s = min(rest_s * max(1, count - 1) ** 2, LONGEST_RETRY_S)
            if job.spec.on_exit and not job.is_never_told:
                wait_s = max(wait_s, min(WORK_FOR_A_STOP * (now - attempt.began), PATIENCE_S))
            self._routine_after[attempt.servers[0]] = now + wait_s
        self._let_go(attempt)

    def _let_go(self, attempt: Attempt) -> None:
        if attempt.hold:
            self._unreleased[attempt.servers] = True
        else:
            self._release(attempt.job, attempt.servers, attempt.number)

    def _distrust(self, job: JobRecord) -> None:
        if not job.saves_fail:
            self.decisions.decide((SavesFailing, job.number), SavesFailing(job.number, job.token))

    def _end(self, attempt: Attempt) -> None:
        del self.attempts[attempt.job.number]
        self._attempting[attempt.servers] = False
        self.copy_manager.attempt_over(attempt.job.number, attempt.number)

    def _release(self, job: JobRecord, servers: list[int], number: int) -> None:
        release = Release(job.token, number, job.checkpoint.number if job.checkpoint else 0)
        for server in servers:
            self.grants.give(server, release)

    def _release_forgotten(self, snapshot: SiteSnapshot) -> bool:
        """Let go of ranks that wait on an attempt that is over, or was another leader's.

        Returns whether any of them has to wait for room in the ramp.
        """
        allocations, units, now = self.allocations, snapshot.units, snapshot.now
        idle = snapshot.current & ~self._attempting & ~allocations.stopping
        self._unreleased &= idle
        saving = snapshot.phase == Phase.SAVING.value
        held = (
            self._unreleased | (snapshot.phase == Phase.HELD.value) | (saving & allocations.leaving)
        )
        waiting = (held | saving) & idle & snapshot.responsive
        if (held := held & waiting).any():
            held = units.servers(units.tally(held) > 0)
        held &= ~self.ramp.claim_returns(held, snapshot)
        servers = np.flatnonzero(waiting & ~held)
        servers = servers[self._released_at[servers] < now - ASK_AGAIN_S]
        self._released_at[servers] = now
        for server in servers.tolist():
            if (job := allocations.job_on(server)) and job.number not in self.decisions:
                self._unreleased[server] = False
                self._release(job, [server], self._number)
        return bool(held.any())
