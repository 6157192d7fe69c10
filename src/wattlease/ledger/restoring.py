"""What a restored ledger may no longer believe."""

from collections.abc import Collection
from datetime import timedelta

from wattlease.ledger.records import RollCall, State
from wattlease.model import packing


def doubt_servers(state: State, first_term: int, listed: Collection[str], age_s: float) -> None:
    """Anything may have been started, stopped or switched on in the `age_s` that were lost."""
    known = packing.contents(state.inventory.packed).servers if state.inventory else listed
    state.roll_call = RollCall(first_term, state.last_job, len(set(listed).difference(known)))
    state.asleep = dict.fromkeys(state.asleep, "waking")
    # A server that was dead then may have been mended and given a job.
    state.service = {name: "drained" if x == "dead" else x for name, x in state.service.items()}
    for job in state.jobs.values():
        if job.placed:
            job.sessions = ()  # Its token may have been superseded, so it is never launched again.
            job.lent_s += age_s
        if job.kept_until is not None:  # It may have been started again, and failed later.
            job.kept_until += timedelta(seconds=age_s)
