"""The largest rise of the site's power within any one second."""

from collections.abc import Iterator

from wattlease.api.report_arithmetic import rises
from wattlease.drill.checks.findings import Finding, Terms
from wattlease.drill.record import Fault, Record

POWER_BACK_S = 2.0


def steepest_rise(record: Record) -> tuple[float, float]:
    """The rise in MW, and the time at which it topped out."""
    t_s = record.meter.t_s
    rise_w = rises(t_s, record.meter.power_w())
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
