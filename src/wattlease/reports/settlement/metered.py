"""The revenue meter's readings, by the contract's intervals and the site's clock."""

from datetime import date, datetime, time
from statistics import fmean

from wattlease.config.contract_file import Contract
from wattlease.config.meterfile.readings import MeterSeries


class MissingReadingError(ValueError):
    """Nothing is filled in, since any estimate would change the money."""


class MeteredLoad:
    """An interval is known by its start, in Unix time."""

    def __init__(self, meter: MeterSeries, contract: Contract) -> None:
        self._meter, self.zone = meter, contract.zone
        self.step_s = 60 * (contract.interval_minutes or 0) or meter.step_s
        read_s = [at_s for at_s, x in meter.by_start_s.items() if x.mean_mw is not None]
        self.until_s = max(read_s, default=0) + meter.step_s
        if self.step_s % meter.step_s:
            raise ValueError(
                f"the contract's intervals of {self.step_s // 60} min cannot be made from the "
                f"meter's, which last {meter.step_s // 60} min"
            )

    def local(self, at_s: float) -> datetime:
        return datetime.fromtimestamp(at_s, self.zone)

    def floor_s(self, at_s: float, step_s: int) -> int:
        """The last time that the site's clock showed a multiple of a step of an hour or less."""
        local = self.local(int(at_s))
        return int(at_s) - (60 * local.minute + local.second) % step_s

    def mean_mw(self, start_s: int) -> float:
        parts_s = range(start_s, start_s + self.step_s, self._meter.step_s)
        return fmean(map(self._reading_mw, parts_s))

    def on_day_mw(self, day: date, clock: time) -> float | None:
        """The mean of both passes if the clock showed that time twice. None if it skipped it."""
        passes = (datetime.combine(day, clock.replace(fold=x), self.zone) for x in (0, 1))
        first_s, second_s = (int(each.timestamp()) for each in passes)
        return fmean(map(self.mean_mw, {first_s, second_s})) if first_s <= second_s else None

    def _reading_mw(self, start_s: int) -> float:
        reading = self._meter.by_start_s.get(start_s)
        if reading and reading.mean_mw is not None:
            return reading.mean_mw
        why = f" ({reading.path}:{reading.line}: {reading.fault})" if reading else ""
        when = self.local(start_s).isoformat(" ", "minutes")
        raise MissingReadingError(f"the meter has no reading for the interval from {when}{why}")
