"""During a held event on 12,000 servers, adds 500 servers and a relay and removes 200."""

import argparse
import asyncio
from pathlib import Path

import msgspec
from msgspec.structs import replace

from wattlease.model.site import TARGET_SLACK
from wattlease_lab.backends.local.growing import grow
from wattlease_lab.scenario.growth import Growth
from wattlease_lab.scenario.schema import load

ADDED, REMOVED = 500, 200
DROP_MW, HOLD_S = 6.0, 45.0
RAMP_FACTOR = 10
"""Only so that the site is at full power sooner."""


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, default=Path("out/inventory"))
    out = parser.parse_args().out
    scenario = load(Path(__file__).parents[1] / "scenarios" / "fast.toml")
    site = replace(scenario.site, ramp_mw_per_s=scenario.site.ramp_mw_per_s * RAMP_FACTOR)
    genesis = Growth(replace(scenario, site=site, events=(), faults=()), ADDED, REMOVED)
    grown = asyncio.run(grow(genesis, DROP_MW, HOLD_S, out))
    for key, value in msgspec.structs.asdict(grown).items():
        print(f"{key}: {value}")
    kept = grown.mean_w <= grown.target_w and grown.most_w <= grown.target_w * (1 + TARGET_SLACK)
    if grown.lapses or not kept or grown.verdict != "kept" or grown.held_after_s <= 0:
        raise SystemExit("failed")


if __name__ == "__main__":
    main()
