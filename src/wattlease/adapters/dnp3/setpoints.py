"""Takes a master's setpoint to the cluster, and turns the outcome into a DNP3 status."""

import time
from datetime import UTC, datetime

from py1815.control import CommandStatus

from wattlease.adapters.common.limit_link import MAX_MW, LimitLink
from wattlease.client.asynchronous import ApiError
from wattlease.system.logs import Log


class SetpointDesk:
    def __init__(self, link: LimitLink, mandatory: bool, log: Log) -> None:
        self._link, self._mandatory, self._log = link, mandatory, log
        self._number = 0

    def check(self, id: str, limit_mw: float) -> CommandStatus:
        """What can be said without asking the cluster, as for a select. Any thread may call it."""
        reading = self._link.reading(id)
        least_mw = reading.standing.request.floor_mw if reading and not self._mandatory else 0.0
        if least_mw <= limit_mw <= MAX_MW:
            return CommandStatus.SUCCESS
        why = f"{limit_mw:g} MW is not between {least_mw:g} and {MAX_MW:g} MW"
        self._log("setpoint_refused", id=id, why=why)
        return CommandStatus.OUT_OF_RANGE

    async def commit(self, id: str, limit_mw: float | None) -> CommandStatus:
        """Success means that the log has it. One that fails is not sent again behind the master's
        back, and a copy that is still on its way has a lower number than every later setpoint."""
        reading = self._link.reading(id)
        highest = max(self._number, reading.number if reading else 0)
        number = self._number = max(time.time_ns() // 1000, highest + 1)
        now = datetime.now(UTC)
        try:
            receipt = await self._link.send(id, limit_mw, number, now, self._mandatory)
        except ApiError as error:
            event = "setpoint_undecided" if error.undecided else "setpoint_refused"
            self._log(event, id=id, limit_mw=limit_mw, why=error.message)
            return _status_of(error)
        if receipt.result == "superseded":
            return CommandStatus.BLOCKED_OTHER_MASTER
        return CommandStatus.SUCCESS


def _status_of(error: ApiError) -> CommandStatus:
    if error.undecided:
        return CommandStatus.DOWNSTREAM_FAIL
    return {
        "invalid": CommandStatus.OUT_OF_RANGE,
        "rate_limited": CommandStatus.TOO_MANY_OPS,
        "unauthorized": CommandStatus.NOT_AUTHORIZED,
        "forbidden": CommandStatus.NOT_AUTHORIZED,
    }.get(error.code, CommandStatus.BLOCKED)
