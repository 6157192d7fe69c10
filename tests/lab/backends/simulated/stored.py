"""Random plans that once failed, one a line, named by the seed that drew them then.

To replay one, from the project's root:

    python -m tests.lab.backends.simulated.stored 60597 >plan.json
    wattlease simulate --plan plan.json --trace

To add one: `(xzcat stored_plans.jsonl.xz; jq -c . out/plan.json) | xz >new.xz`.
"""

import lzma
import sys
from functools import cache
from pathlib import Path

import msgspec

from wattlease_lab.backends.simulated.plan import SimPlan


@cache
def stored_plans():
    lines = lzma.decompress(Path(__file__).with_name("stored_plans.jsonl.xz").read_bytes())
    plans = msgspec.json.Decoder(SimPlan).decode_lines(lines)
    return {plan.scenario.seed: plan for plan in plans}


if __name__ == "__main__":
    print(msgspec.json.format(msgspec.json.encode(stored_plans()[int(sys.argv[1])])).decode())
