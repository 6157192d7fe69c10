"""The helper that steps the plant of one machine's halls, if it has any."""

from contextlib import suppress
from pathlib import Path
from typing import cast

import msgspec
from msgspec.structs import replace

from wattlease_lab.backends.local import plant_host, plant_orders
from wattlease_lab.backends.multihost import copies, draws
from wattlease_lab.backends.multihost.blueprint import BuildHalls
from wattlease_lab.plant.plant import Plant
from wattlease_lab.plant.record import MeterSample
from wattlease_lab.scenario.genesis import Genesis


class HallsHost(plant_host.PlantHost):
    def _make_plant(self, genesis: Genesis, build: plant_orders.BuildPlant) -> Plant:
        order, hardware = cast(BuildHalls, build), genesis.hardware()
        shape = hardware.shape(order.halls)
        self._partial_jobs_file = Path(order.partial_jobs_file)
        self._partial_jobs_file.touch()
        own = slice(shape.servers[0], shape.servers[-1] + 1) if shape.servers else None
        self._draws = draws.DrawsFile(Path(order.draws_file), own) if own else None
        board = self._make_board(shape)
        return Plant(board, hardware, genesis.running, copies.defer, self._zero, order.halls)

    def _step(self, now: float) -> None:
        super()._step(now)
        # From before time 0 too, since a job can time out while its stop is being measured.
        jobs = [job for job in self._plant.take_partial_jobs() if job.edges or self._recorder]
        if jobs:
            early = [replace(job, t_s=0.0) for job in jobs]
            with self._partial_jobs_file.open("ab") as file:
                file.write(msgspec.json.Encoder().encode_lines(jobs if self._recorder else early))

    def _look(self, sample: MeterSample) -> list[object]:
        if self._recorder is not None and self._draws is not None:
            self._draws.append(sample.t_s, self._plant, self._watch)
        return []


if __name__ == "__main__":
    with suppress(EOFError, BrokenPipeError):
        plant_host.main(HallsHost, BuildHalls)
