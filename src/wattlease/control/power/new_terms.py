"""What a new term costs the commitments that count on jobs' time limits."""

from dataclasses import replace

from wattlease.control.limits import Limit
from wattlease.control.power.agenda import Agenda

UNCOUNTED_S = 10.0
"""A leader counts no job's time until it has heard the servers and their caps have settled, and
what its predecessor had not logged is lost. This is all of that but the caps."""


def outlasted(present: Agenda) -> list[Limit]:
    """The commitments that need jobs to end, and have no time to spare for one more term.

    One that is at risk already is among them for as long as its jobs may yet end in time.
    """
    snapshot = present.floor_cache.snapshot
    if not (present.limits and (snapshot.ends_at < present.limits[-1].due).any()):
        return []
    ends_at = snapshot.ends_at + UNCOUNTED_S + snapshot.ratings.cap_settle_s
    later = present.under(replace(present.floor_cache, snapshot=replace(snapshot, ends_at=ends_at)))

    def loses_an_end(limit: Limit) -> bool:
        too_late = (ends_at >= later.last_end(limit)) & (snapshot.ends_at < limit.due)
        return bool((too_late & snapshot.inventory.within(limit.scope)).any())

    unsure = (slot.need.limit for slot in later.slots_by_due if not slot.covered)
    return list(filter(loses_an_end, unsure))


def why_no_new_term(present: Agenda) -> str | None:
    for limit in outlasted(present):
        return (
            f"a change stops time limits for some seconds, and {limit.title} needs jobs to reach "
            "theirs first: wait until they have ended"
        )
    return None
