"""Whether a job can go back to its previous checkpoint, which stores keep only given room.

Asking is a claim: a store that has answered deletes none of it until the claim has run out.
"""

from collections.abc import Iterable

from msgspec import Struct

from wattlease.ledger.records import JobRecord
from wattlease.model.copies import HeldCopy, Sync

ANSWERS_S = 10.0
"""For this long the stores' answers are relied on."""
CLAIM_S = 60.0
"""Longer, so that the log has said by then whether the job went back."""


class _Claim(Struct):
    number: int
    made_at: float
    ranks: dict[str, set[int]] = {}
    """By store."""


class PreviousClaims:
    def __init__(self) -> None:
        self._claims: dict[int, _Claim] = {}

    def __contains__(self, job: int) -> bool:
        return job in self._claims

    def make(self, job: int, number: int, now: float) -> bool:
        """False if a fresh one stands."""
        claim = self._claims.get(job)
        if claim and claim.number == number and now - claim.made_at < ANSWERS_S:
            return False
        self._claims[job] = _Claim(number, now)
        return True

    def hear(self, store: str, question: Sync, held: Iterable[HeldCopy]) -> None:
        for fence in question.fences:
            if fence.claimed and (claim := self._claims.get(fence.job)):
                keys = (copy.key for copy in held if copy.key.job == fence.job)
                claim.ranks[store] = {key.rank for key in keys if key.number == claim.number}

    def is_whole(self, job: JobRecord, stores: Iterable[str]) -> bool | None:
        """None until that is so, or all these stores have answered."""
        ranks = self._claims[job.number].ranks
        if set[int]().union(*ranks.values()) >= set(range(job.spec.servers)):
            return True
        return False if ranks.keys() >= set(stores) else None

    def expire(self, now: float) -> list[int]:
        """Gives the jobs whose claims have just run out."""
        over = [job for job, claim in self._claims.items() if now - claim.made_at > CLAIM_S]
        for job in over:
            del self._claims[job]
        return over
