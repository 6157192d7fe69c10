"""The largest rise of the site's power within any one second."""

from collections.abc import Iterator

import numpy as np

from wattlease.drill.checks.findings import Finding, Terms
from wattlease.drill.record import Fault, Record

POWER_BACK_S = 2.0


def steepest_rise(record: Record) -> tuple[float, float]:
    """The rise in MW, and the time at which it topped out."""
    t_s, power_w = record.meter.t_s, record.meter.power_w()
    first = np.searchsorted(t_s, t_s - 1 - 1e-9)
    index = np.arange(len(t_s))
    lowest_w = power_w.copy()
    for back in range(1, int((index - first).max()) + 1):
        np.minimum(lowest_w, power_w[np.maximum(index - back, first)], out=lowest_w)
    rise_w = power_w - lowest_w
    for fault in record.lines(Fault):
        if fault.kind == "crash" and fault.phase == "end":
            rise_w[(t_s >= fault.t_s) & (t_s <= fault.t_s + POWER_BACK_S)] = 0
    top = int(rise_w.argmax())
    return float(rise_w[top]) / 1e6, float(t_s[top])


def check(record: Record, terms: Terms) -> Iterator[Finding]:
    rise_mw, at_s = steepest_rise(record)
    if rise_mw > terms.ramp_mw_per_s:
        yield Finding(
            "ramp",
            f"power rose by {rise_mw:.4g} MW in the second before {at_s:.2f} s, "
            f"and the limit is {terms.ramp_mw_per_s:g} MW",
        )
