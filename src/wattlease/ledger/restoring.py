"""What a restored ledger may no longer believe."""

from collections.abc import Collection
from datetime import datetime, timedelta

from wattlease.ledger.loads import LoadRows, LoggedHolds
from wattlease.ledger.records import RollCall, State
from wattlease.model import packing
from wattlease.model.failures import KEPT_FOR

RECOVERED = timedelta(minutes=30)
"""This long after an event, the load from before it is no baseline any more."""


def doubt_servers(
    state: State, first_term: int, last_job: int, listed: Collection[str], age_s: float
) -> None:
    """Anything may have been started, stopped or switched on in the `age_s` that were lost.

    Jobs may have been given numbers up to `last_job`.
    """
    known_job = state.roll_call.known_job if state.roll_call else state.last_job
    state.last_job = last_job
    known = packing.contents(state.inventory.packed).servers if state.inventory else listed
    earlier = state.roll_call if state.roll_call and state.roll_call.revision is not None else None
    began_with = state.roll_call.began_with if state.roll_call else {}
    state.roll_call = RollCall(first_term, last_job, len(set(listed).difference(known)), known_job)
    state.roll_call.revision = state.inventory.number if state.inventory else None
    state.roll_call.history = earlier.history if earlier else state.history
    state.roll_call.has_doubts, state.roll_call.began_with = True, began_with
    state.asleep = dict.fromkeys(state.asleep, "waking")
    if state.memory.catch_ups:  # They may have ended, and then their targets bind again.
        state.memory.catch_ups = []
    # A server that was dead then may have been mended and given a job.
    state.service = {name: "drained" if x == "dead" else x for name, x in state.service.items()}
    for job in state.jobs.values():
        if job.placed:
            job.sessions = ()  # Its token may have been superseded, so it is never launched again.
            job.lent_s += age_s


def keep_checkpoints(state: State, at: datetime) -> None:
    """A failed job may have been started again, and have failed just before the log was lost."""
    for job in state.jobs.values():
        if job.kept_until is not None:
            job.kept_until = max(job.kept_until, at + KEPT_FOR)


def forget_ended_holds(state: State, taken_at: datetime, at: datetime) -> None:
    """Or a leader that comes back in a later event would take this one's baseline for its own."""
    goes_on = any(
        (event.start <= taken_at or name in state.memory.acting) and at < event.end + RECOVERED
        for name, event in state.events.items()
        if event.target_w is not None
    )
    if not (goes_on or state.standing_limits or at < taken_at + RECOVERED):
        state.loads.note(LoggedHolds(), LoadRows())


def end_roll_call(state: State, unknown: Collection[int], at: datetime) -> None:
    state.roll_call = None
    if unknown:
        state.unknown_jobs = sorted({*state.unknown_jobs, *unknown} - state.jobs.keys())
        state.unknown_until = at + KEPT_FOR


def forget_unknown_jobs(state: State, at: datetime) -> None:
    """Their shards are spared for as long as a failed job's."""
    if state.unknown_until and at > state.unknown_until:
        state.unknown_jobs, state.unknown_until = [], None
