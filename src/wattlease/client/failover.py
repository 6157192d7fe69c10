"""Gets one answer out of several controllers, any of which may be dead, frozen or cut off."""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from wattlease.api.errors import ApiError
from wattlease.client.link import HttpAnswer, Message, NotConnectedError

RETRY_S = 0.02
"""How soon a controller that failed is asked again."""
HEDGE_S = 0.15
"""How long a silent controller is waited for before another is asked as well."""
URGENT_HEDGE_S = 0.1
"""The same for an event, whose deadline may be a second."""
BACK_OFF_S = 0.25
"""The pause after `rate_limited`."""
SHUN_S = 2.0
"""How long a controller that failed comes last, even if the others say that it leads."""
TRY_S = 5.0
"""When one try is given up. A live controller answers sooner, if only with `unavailable`."""
TRIES_EACH = 2
"""Under way at one controller: its first may be waiting on a leader that has since died."""

Send = Callable[[str, Message], Awaitable[HttpAnswer]]


def loop_time() -> float:
    return asyncio.get_running_loop().time()


@dataclass
class _Record:
    served_at: float = -math.inf
    failed_at: float = -math.inf


class Failover:
    """Remembers, from call to call, who leads and who has been failing."""

    def __init__(self, addresses: Sequence[str], send: Send, hedge_s: float | None = None) -> None:
        self.hedge_s = hedge_s
        self._records = {address: _Record() for address in addresses}
        self._send = send
        self._leader: str | None = None

    def ranked(self) -> list[str]:
        """The leader, then whoever served last, and at the end those that just failed."""
        now = loop_time()

        def rank(address: str) -> tuple[float, bool, float]:
            record = self._records[address]
            shunned = record.served_at < record.failed_at > now - SHUN_S
            return (
                record.failed_at if shunned else -math.inf,
                address != self._leader,
                -record.served_at,
            )

        return sorted(self._records, key=rank)

    def served_at(self, address: str) -> float:
        return self._records[address].served_at

    def note_failure(self, address: str) -> None:
        self._records[address].failed_at = loop_time()

    async def attempt(self, address: str, message: Message, limit_s: float) -> bytes | ApiError:
        try:
            async with asyncio.timeout(min(limit_s, TRY_S)):
                outcome, leader = await self._send(address, message)
        except TimeoutError:
            outcome, leader = ApiError("unavailable", "no answer"), None
        # The hint only picks among the profile's addresses, so no token goes anywhere else.
        self._leader = leader or self._leader
        if _undecided(outcome):
            self.note_failure(address)
        else:
            self._records[address].served_at = loop_time()
        return outcome

    async def race(self, message: Message, until: float, *, urgent: bool) -> tuple[str, bytes]:
        """Send a message that is safe to repeat until a controller decides it."""
        return await _Race(self, message, until, urgent).run()

    async def in_turn(self, message: Message, until: float, *, repeat: bool) -> bytes:
        """Send a message to one controller at a time, and only to one that has just answered.

        Before format 4 a frozen controller's copy is not known for a repeat when it wakes.
        """
        doubted = False
        while True:
            address, _ = await self.race(Message("GET", "/readiness"), until, urgent=False)
            outcome = await self.attempt(address, message, until - loop_time())
            if isinstance(outcome, bytes):
                return outcome
            again = isinstance(outcome, NotConnectedError) or (repeat and _undecided(outcome))
            if not again or loop_time() + RETRY_S >= until:
                raise _beside_copies(outcome, doubted)
            doubted |= not isinstance(outcome, NotConnectedError)
            await asyncio.sleep(RETRY_S)


def _beside_copies(error: ApiError, doubted: bool) -> ApiError:
    """These answers are about one copy of a change, and say nothing of any other."""
    if not doubted or error.code not in ("unauthorized", "forbidden", "rate_limited"):
        return error
    return ApiError(error.code, f"{error}. An earlier try may have made the change", doubted)


def _undecided(outcome: bytes | ApiError) -> bool:
    return isinstance(outcome, ApiError) and outcome.undecided


class _Race:
    def __init__(self, failover: Failover, message: Message, until: float, urgent: bool) -> None:
        self._failover = failover
        self._message = message
        self._until = until
        self._urgent = urgent
        self._hedge_s = failover.hedge_s or (URGENT_HEDGE_S if urgent else HEDGE_S)
        self._tries: dict[asyncio.Task[bytes | ApiError], tuple[str, float]] = {}
        self._rest_until: dict[str, float] = defaultdict(float)
        self._errors: dict[str, ApiError] = {}
        self._unanswered = False

    async def run(self) -> tuple[str, bytes]:
        try:
            while (now := loop_time()) < self._until:
                wait_s = min(self._start_next(now), self._until) - now
                if won := await self._wait(wait_s):
                    return won
            raise self._gave_up()
        finally:
            self._abandon()

    def _start_next(self, now: float) -> float:
        """Start a try if one is due, and return when to look again."""
        if (due := self._hedge_at()) > now:
            return due
        under_way = Counter(address for address, _ in self._tries.values())
        free = [address for address in self._failover.ranked() if under_way[address] < TRIES_EACH]
        rested = [address for address in free if self._rest_until[address] <= now]
        if not rested:
            return now + RETRY_S
        address = min(rested, key=under_way.__getitem__)
        task = asyncio.create_task(self._failover.attempt(address, self._message, math.inf))
        self._tries[task] = (address, now)
        return now + self._hedge_s

    def _hedge_at(self) -> float:
        # A controller that is answering our other calls is busy, not frozen, and asking the rest
        # as well would only multiply its load. An event's deadline is worth that.
        signs = [
            sent_at if self._urgent else max(sent_at, self._failover.served_at(address))
            for address, sent_at in self._tries.values()
        ]
        return max(signs, default=-math.inf) + self._hedge_s

    async def _wait(self, wait_s: float) -> tuple[str, bytes] | None:
        if not self._tries:
            await asyncio.sleep(wait_s)
            return None
        done, _ = await asyncio.wait(self._tries, timeout=wait_s, return_when="FIRST_COMPLETED")
        for task in done:
            address, _ = self._tries.pop(task)
            outcome = task.result()
            if isinstance(outcome, bytes):
                return address, outcome
            self._note(address, outcome)
        return None

    def _note(self, address: str, error: ApiError) -> None:
        if error.code == "rate_limited":
            # Going to the other controllers at once would defeat the limit.
            resume_at = loop_time() + BACK_OFF_S
            self._rest_until.update(dict.fromkeys(self._failover.ranked(), resume_at))
            # It may only have too many connections, so another is asked next.
            self._rest_until[address] += BACK_OFF_S
        elif error.code == "unavailable":
            self._rest_until[address] = loop_time() + RETRY_S
            self._unanswered |= not isinstance(error, NotConnectedError)
        else:
            raise _beside_copies(error, self._doubted)
        self._errors[address] = error

    @property
    def _doubted(self) -> bool:
        return bool(self._message.call and (self._unanswered or self._tries))

    def _abandon(self) -> None:
        now = loop_time()
        for task, (address, sent_at) in self._tries.items():
            task.cancel()
            if now - max(sent_at, self._failover.served_at(address)) >= self._hedge_s:
                self._failover.note_failure(address)

    def _gave_up(self) -> ApiError:
        errors = list(self._errors.values())
        if errors and not self._tries and all(error.code == "rate_limited" for error in errors):
            return _beside_copies(errors[0], self._doubted)
        reasons = {address: "no answer" for address, _ in self._tries.values()}
        reasons |= {address: error.message for address, error in self._errors.items()}
        listed = "".join(f"\n  {address}: {reasons[address]}" for address in sorted(reasons))
        return ApiError("unavailable", f"no controller could answer in time{listed}")
