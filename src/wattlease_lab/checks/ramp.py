"""The largest rise of the site's power within any one second."""

from collections.abc import Iterator

import numpy as np

from wattlease_lab.checks.campus import ramp_is_excused
from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.record import DrillRecord, FaultLine, Floats

POWER_BACK_S = 2.0
_SPAN_S = 1 + 1e-9
"""One second, however its ends were rounded."""


def steepest_rise(
    record: DrillRecord, terms: CheckTerms, site: int | None = None
) -> tuple[float, float]:
    """The rise in MW, less the boots of servers that get power back, and when it topped out.

    With `site`, it is that of one site of a fleet.
    """
    own = terms if site is None else terms.sites[site]
    t_s = record.meter.t_s
    rise_w = _rises_w(t_s, record.meter.power_w(site))
    for fault in record.lines(FaultLine):
        if fault.crashes_servers and fault.phase == "end" and site in (None, fault.site):
            booting = (t_s >= fault.t_s) & (t_s <= fault.t_s + POWER_BACK_S)
            rise_w[booting] -= own.boot_w * len(fault.names)
    rise_w[ramp_is_excused(record)] = 0.0
    top = int(rise_w.argmax())
    return float(rise_w[top]) / 1e6, float(t_s[top])


def _rises_w(t_s: Floats, power_w: Floats) -> Floats:
    """The most by which each sample exceeds one of the second before it."""
    rise_w, apart = np.zeros_like(power_w), 1
    while (near := t_s[apart:] - t_s[:-apart] <= _SPAN_S).any():
        step_w = np.where(near, power_w[apart:] - power_w[:-apart], 0.0)
        rise_w[apart:] = np.maximum(rise_w[apart:], step_w)
        apart += 1
    return rise_w


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    limits_mw: dict[int | None, float] = {None: terms.ramp_mw_per_s}
    limits_mw |= {site: each.ramp_mw_per_s for site, each in enumerate(terms.sites)}
    for site, limit_mw in limits_mw.items():
        rise_mw, at_s = steepest_rise(record, terms, site)
        if rise_mw > limit_mw:
            where = "" if site is None else f" at site {site}"
            yield Finding(
                "ramp",
                f"power{where} rose by {rise_mw:.4g} MW in the second before {at_s:.2f} s, "
                f"and the limit is {limit_mw:g} MW",
            )
