"""What each test costs, and which tests `make test` has the time for."""

import json
from pathlib import Path

DURATIONS = Path(__file__).with_name("durations.json")
BUDGET_S = 5 * 60
"""Two cores take half of this, and 85 s to install and collect. That leaves a minute of the five
for a slower machine, or a busier one: the runner's tests read every process in /proc."""
OVERHEAD_S = 0.003
"""What pytest itself spends on a test."""


class Durations:
    def __init__(self, path=DURATIONS):
        self._files = json.loads(path.read_text())

    def of(self, test_id):
        """None if it is not recorded. The cases of a cheap function share one figure."""
        file, name = test_id.split("::", 1)
        recorded = self._files.get(file, {})
        return recorded.get(name, recorded.get(name.partition("[")[0]))


def within_budget(costs_s, always, budget_s=BUDGET_S):
    """The ids in `always`, and then the cheapest. A test whose cost is None may cost anything."""
    chosen = set(always)
    left_s = budget_s - sum(costs_s[test] or 0 for test in chosen)
    others = [test for test in costs_s if test not in chosen and costs_s[test] is not None]
    for test in sorted(others, key=costs_s.get):
        left_s -= costs_s[test] + OVERHEAD_S
        if left_s < 0:
            break
        chosen.add(test)
    return chosen
