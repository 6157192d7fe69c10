"""Each kind of random run, by the name of its switch."""

from wattlease_lab.backends.simulated.cells.draw import draw_cells
from wattlease_lab.backends.simulated.contract_draw import draw_contracts, draw_racks
from wattlease_lab.backends.simulated.draw import draw_month
from wattlease_lab.backends.simulated.fleet.draw import draw_fleet
from wattlease_lab.backends.simulated.large_draw import draw_large
from wattlease_lab.backends.simulated.minute_draw import draw_minute_ramps
from wattlease_lab.backends.simulated.mixed_draw import draw_mixed
from wattlease_lab.backends.simulated.reserve_draw import draw_reserves
from wattlease_lab.backends.simulated.standing_draw import (
    draw_mandatory_limits,
    draw_standing_limits,
)
from wattlease_lab.backends.simulated.sweep import Draw

DRAWS: dict[str, Draw] = {
    "--month": draw_month,
    "--reserves": draw_reserves,
    "--standing-limits": draw_standing_limits,
    "--mandatory-limits": draw_mandatory_limits,
    "--contracts": draw_contracts,
    "--racks": draw_racks,
    "--large": draw_large,
    "--minute-ramps": draw_minute_ramps,
    "--mixed": draw_mixed,
    "--cells": draw_cells,
    "--fleet": draw_fleet,
}
