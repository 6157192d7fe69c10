"""A drill as it runs: the plant's true power against the target, and what happens to the site."""

from collections.abc import Iterator
from typing import Self

from rich.console import Console, RenderableType
from rich.live import Live
from rich.text import Text

from wattlease.cli.terminal import stack
from wattlease_lab.backends.local.cluster import LocalCluster
from wattlease_lab.backends.local.plant_orders import Reading
from wattlease_lab.checks.windows import exchanges
from wattlease_lab.cli.up import BROWSER_WARNING, page_address
from wattlease_lab.driver.history import HistoryRecorder
from wattlease_lab.driver.readers import Readers
from wattlease_lab.record import EventAnswer, EventSent, FaultLine, Line
from wattlease_lab.scenario.schema import Scenario

_ROWS = 10
_MOST_COLUMNS = 100
_AXIS_WIDTH = 9
_BLOCKS = " ▁▂▃▄▅▆▇█"
_PLAIN_EVERY_S = 5.0


class DemoView:
    """Without a terminal, it prints a line every few seconds in place of the chart."""

    def __init__(self, scenario: Scenario, console: Console) -> None:
        self._scenario, self._console = scenario, console
        self._live = Live(console=console, auto_refresh=False)
        self._readings: list[Reading] = []
        self._lines_told = 0
        self._introduced = False
        self._plain_at_s = 0.0

    def __enter__(self) -> Self:
        self._console.print(f"Starting a cluster for {self._scenario.servers} simulated servers.")
        if self._console.is_terminal:
            self._live.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._live.stop()

    def look(
        self, cluster: LocalCluster, readers: Readers, recorder: HistoryRecorder | None
    ) -> None:
        if not self._introduced:
            self._introduce(cluster)
        reading = cluster.reading
        if reading is None:
            return
        if recorder is None:
            waiting = f"Ramping up from the safe caps: {reading.site_w / 1e3:.0f} kW"
            self._live.update(waiting, refresh=True)
            return
        for line in recorder.lines[self._lines_told :]:
            if story := _story(line):
                self._console.print(f"{line.t_s:5.1f} s  {story}")
        self._lines_told = len(recorder.lines)
        # The newest reading may still be one from the warm-up.
        if reading.t_s <= recorder.now_s():
            self._readings.append(reading)
            self._show(_windows(recorder.lines), readers.leader)

    def _introduce(self, cluster: LocalCluster) -> None:
        self._introduced = True
        pages = (page_address(cluster, "read", n) for n in range(len(cluster.site.controllers)))
        heading = f"Each controller serves the web page ({BROWSER_WARNING}):"
        self._console.print(heading, *pages, sep="\n  ", end="\n\n", soft_wrap=True)

    def _show(self, windows: list[tuple[float, float, float]], leader: str | None) -> None:
        now = self._readings[-1]
        target_w = _target_w(windows, now.t_s)
        target = "none" if target_w is None else f"{target_w / 1e3:.0f} kW"
        summary = (
            f"{now.t_s:5.1f} s  power {now.site_w / 1e3:.0f} kW, target {target}, "
            f"throughput {now.work_share:.0%}, leader {leader}"
        )
        if self._console.is_terminal:
            self._live.update(stack("", *self._chart(windows), summary), refresh=True)
        elif now.t_s >= self._plain_at_s:
            self._plain_at_s += _PLAIN_EVERY_S
            self._console.print(summary)

    def _chart(self, windows: list[tuple[float, float, float]]) -> Iterator[RenderableType]:
        columns = max(10, min(_MOST_COLUMNS, self._console.width - _AXIS_WIDTH - 1))
        column_s = self._scenario.duration_s / columns
        drawn_w = {int(reading.t_s / column_s): reading.site_w for reading in self._readings}
        levels_w = [*drawn_w.values(), *(target_w for _, _, target_w in windows)]
        low_w = min(levels_w) * 0.9
        row_w = (max(levels_w) * 1.02 - low_w) / _ROWS
        targets_w = [_target_w(windows, column * column_s) for column in range(columns)]
        for row in reversed(range(_ROWS)):
            floor_w = low_w + row * row_w
            text = Text(f"{(floor_w + row_w / 2) / 1e3:5.0f} kW ", "dim")
            for column, target_w in enumerate(targets_w):
                fill = min(max((drawn_w.get(column, 0) - floor_w) / row_w, 0), 1)
                if target_w is not None and floor_w <= target_w < floor_w + row_w:
                    text.append("━", "not dim bold yellow")
                else:
                    text.append(_BLOCKS[round(fill * (len(_BLOCKS) - 1))], "not dim cyan")
            yield text
        yield Text.assemble(" " * _AXIS_WIDTH, ("█ true power  ", "cyan"), ("━ target", "yellow"))


def _windows(lines: list[Line]) -> list[tuple[float, float, float]]:
    """Each accepted event's window, and its target in watts."""
    accepted = (event for event in exchanges(lines) if event.accepted)
    return [(event.due_s, event.end_s, event.target_mw * 1e6) for event in accepted]


def _target_w(windows: list[tuple[float, float, float]], t_s: float) -> float | None:
    return min((watts for due_s, end_s, watts in windows if due_s <= t_s <= end_s), default=None)


def _story(line: Line) -> str | None:
    match line:
        case EventSent(drop_mw=float(drop_mw)):
            return f"the grid asks for {drop_mw * 1e3:g} kW less within {line.deadline_s:g} s"
        case EventAnswer(target_mw=float(target_mw)):
            return f"accepted, with a target of {target_mw * 1e3:.0f} kW"
        case EventAnswer(feasible_mw=float(feasible_mw)):
            return f"refused, with {feasible_mw * 1e3:.0f} kW on offer: {line.reason}"
        case FaultLine(phase="begin"):
            return f"fault: {line.kind} {line.target} ({', '.join(line.names)})"
        case FaultLine():
            return f"back: {', '.join(line.names)}"
    return None
