"""Random plans that once failed, one a file in `plans`, named by the seed that drew them then.

To replay one, from the project's root:

    python -m tests.lab.backends.simulated.stored 60597 >plan.json
    wattlease simulate --plan plan.json --trace

To add one: `xz <out/plan.json >tests/lab/backends/simulated/plans/SEED.json.xz`.
"""

import lzma
import sys
from functools import cache
from pathlib import Path

import msgspec

from wattlease_lab.backends.simulated.plan import SimPlan


@cache
def stored_plans():
    paths = sorted(Path(__file__).with_name("plans").glob("*.json.xz"))
    return {
        key_of(it.name.removesuffix(".json.xz")): msgspec.json.decode(
            lzma.decompress(it.read_bytes()), type=SimPlan
        )
        for it in paths
    }


def key_of(name):
    return int(name) if name.isdigit() else name


if __name__ == "__main__":
    print(msgspec.json.format(msgspec.json.encode(stored_plans()[key_of(sys.argv[1])])).decode())
