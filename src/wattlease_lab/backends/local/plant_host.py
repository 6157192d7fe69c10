"""The helper that steps the plant in real time and writes the plant's part of the record."""

import gc
import os
import socket
import time
from collections import deque
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from wattlease.model.addresses import split
from wattlease.system import clock
from wattlease_lab.backends.local import plant_orders as orders
from wattlease_lab.backends.local.panel import shared_memory
from wattlease_lab.driver.pipe import Parent
from wattlease_lab.driver.shard_survey import holders
from wattlease_lab.faults.leaseless import LeaseMonitor
from wattlease_lab.plant.board import Board
from wattlease_lab.plant.hardware import Shape
from wattlease_lab.plant.plant import Plant
from wattlease_lab.plant.record import MeterSample
from wattlease_lab.scenario.genesis import Genesis

STEP_S = 0.024
"""Half the record's spacing, so that a late step leaves no gap."""
WATCH_S = 0.25
_LONGEST_LEAD_S = 15


class _Recorder:
    def __init__(self, begin: orders.Begin, header: str) -> None:
        self._meter = open(begin.meter_file, "w", encoding="utf-8")  # noqa: SIM115
        self._history = open(begin.history_file, "wb")  # noqa: SIM115
        self._encoder = msgspec.json.Encoder()
        print(header, file=self._meter)

    def sample(self, sample: MeterSample) -> None:
        print(sample.row(), file=self._meter)

    def lines(self, lines: list[object]) -> None:
        self._history.write(self._encoder.encode_lines(lines))

    def close(self) -> None:
        self._meter.close()
        self._history.close()


class _HallReporter:
    def __init__(self, order: orders.ReportHalls) -> None:
        self._halls = order.halls
        self._socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.connect(split(order.address))

    def sample(self, sample: MeterSample) -> None:
        report = {hall: sample.halls_w[hall] for hall in self._halls}
        with suppress(OSError):  # The campus may not be up yet, and the next step reports again.
            self._socket.send(msgspec.msgpack.encode(report))


class PlantHost:
    def __init__(self, parent: Parent, build: orders.BuildPlant) -> None:
        genesis = Genesis(build.scenario)
        self.board_path = shared_memory("board")[1]
        self._zero = clock.now()
        self._plant = self._make_plant(genesis, build)
        self._parent, self._watch = parent, LeaseMonitor(genesis.promised_site())
        self._conditions = orders.Conditions([], set(), set(), [])
        self._recent: deque[MeterSample] = deque(maxlen=round(_LONGEST_LEAD_S / STEP_S))
        self._recorder: _Recorder | None = None
        self._reporter: _HallReporter | None = None
        self._step_at = self._watch_at = self._zero

    def _make_plant(self, genesis: Genesis, build: orders.BuildPlant) -> Plant:
        hardware = genesis.hardware()
        disks = {store.name: build.folders.disk(store.name) for store in genesis.site.stores}
        board = self._make_board(hardware.shape())
        return Plant(board, hardware, genesis.running, partial(holders, disks), self._zero)

    def _make_board(self, shape: Shape) -> Board:
        calendar_s = time.time() - (clock.now() - self._zero)
        return Board.create(shape, self._zero, Path(self.board_path), calendar_s)

    def serve(self) -> NoReturn:
        gc.freeze()
        while True:
            order = self._parent.receive(orders.Order, max(0.0, self._step_at - clock.now()))
            if order is not None:
                self._parent.reply(self._obey(order))
            if (now := clock.now()) >= self._step_at:
                self._step_at = max(self._step_at + STEP_S, now)
                self._step(now)

    def _step(self, now: float) -> None:
        sample = self._plant.step(now)
        if self._reporter:
            self._reporter.sample(sample)
        if changes := self._plant.take_changes():
            self._parent.notify(orders.Switched(changes))
        lines: list[object] = [*self._plant.take_lines()]
        if now >= self._watch_at:
            self._watch_at = now + WATCH_S
            lines += self._look(sample)
        if self._recorder is None:
            self._recent.append(sample)
        else:
            self._recorder.sample(sample)
            self._recorder.lines(lines)

    def _look(self, sample: MeterSample) -> list[object]:
        share = sample.work_rate / sample.work_full if sample.work_full else 1.0
        self._parent.notify(orders.Reading(sample.t_s, sample.site_w, share))
        plant = self._plant
        audit = self._watch.audit(
            sample.t_s,
            plant.capped_draws(),
            plant.stuck(),
            plant.ignored_caps(),
            plant.speed_caps_w(),
        )
        return [] if audit is None else [audit]

    def _obey(self, order: orders.Order) -> object:
        match order:
            case orders.Begin():
                return self._begin(order)
            case orders.Conditions():
                self._follow(order)
                return []
            case orders.ReadDraws():
                return self._plant.draws().round().tolist()
            case orders.ReportHalls():
                self._reporter = _HallReporter(order)
                return True
            case orders.Finish():
                self._step(clock.now())
                if self._recorder is not None:
                    self._recorder.close()
                self._recorder = None
                return self._plant.unfinished()

    def _begin(self, begin: orders.Begin) -> float:
        now = clock.now()
        zero = now if begin.zero is None else begin.zero
        self._plant.step(now)
        self._recorder = _Recorder(begin, self._plant.header)
        for sample in self._recent:
            if (t_s := sample.t_s - (zero - self._zero)) >= -begin.lead_s:
                self._recorder.sample(replace(sample, t_s=t_s))
        self._recent.clear()  # Their times count from the old zero.
        self._zero = zero
        self._plant.begin(zero)
        self._step(now)
        return zero

    def _follow(self, new: orders.Conditions) -> None:
        old, self._conditions, now = self._conditions, new, clock.now()
        for server in old.cut ^ new.cut:
            self._plant.set_cut(server, server in new.cut)
        for server in new.unpowered - old.unpowered:
            self._plant.crash(server, now)
        for server in old.unpowered - new.unpowered:
            self._plant.restore_power(server, now)
        for server in new.died:
            self._plant.agent_died(server)
        self._watch.set_down(set(new.down), now - self._zero)


def main(
    kind: type[PlantHost] = PlantHost, build: type[orders.BuildPlant] = orders.BuildPlant
) -> None:
    # Hardware does not wait for a core. Only root may ask for that, and a drill works without.
    with suppress(PermissionError):
        os.nice(-10)
    parent = Parent()
    host = kind(parent, parent.receive(build))
    parent.reply(host.board_path)
    host.serve()


if __name__ == "__main__":
    with suppress(EOFError, BrokenPipeError):
        main()
