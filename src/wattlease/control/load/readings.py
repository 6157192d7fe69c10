"""What a server's reading says of its load.

A reading gives an interval. A job that swings by a tenth and reads 5,500 W has a mean between
5,000 and 6,111 W. If a cap holds it back, the interval has no upper end, and if it is paused or
silent there is none at all. A server's figure moves only as far as it must to lie in the interval.
So it finds the mean within one swing and then stays still, and no cap or pause can lower it.
"""

from dataclasses import replace

import numpy as np

from wattlease.control.arrays import (
    LONG_AGO,
    NEVER,
    Floats,
    Ints,
    Mask,
    between,
    excess,
    pick,
    select,
)
from wattlease.control.load.table import LoadTable
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase

SMOOTHING_S = 3.0
"""A figure goes 63% of its way in this time: one odd reading moves it little, and a lasting change
shows within the 10 s of a baseline."""
NOISE = 0.05
"""One reading can be off by this share."""
FIGURE_NOISE = 0.02
"""The same for a figure in the table, which rests on several readings."""
UNDER_CAP = 0.9
"""Hardware may hold a job somewhat under its cap. Below this share of it, no cap is at work."""
REPEATED_S = 45.0
"""Hardware can ignore a raise. Within this time its agent has repeated it, and that has shown."""
SUDDEN = 4.0
"""No log says when stray load starts or ends. A change by this factor is taken to be one."""


def after_readings(
    table: LoadTable, snapshot: SiteSnapshot, held: Mask, elapsed_s: float
) -> LoadTable:
    """`table` must be following this snapshot. `held` says which halls are held down."""
    idle_w, stray = snapshot.inventory.idle_w, table.number == 0
    at_work = _at_work(snapshot)
    free = _unrestrained(table, snapshot, at_work & ~_at_an_old_cap(table, snapshot))
    table = replace(
        table, restrained_w=select(at_work, snapshot.estimate_w * ~free, table.restrained_w)
    )
    shown_w = excess(snapshot.estimate_w - idle_w)
    low_w, high_w = _interval_w(snapshot)
    load_w = _with_guesses_w(table, snapshot, shown_w, held)
    # A job that works on through a long save may have no other reading for minutes.
    saving = (snapshot.phase == Phase.SAVING.value) & ~table.read & snapshot.current
    at = np.flatnonzero(saving & snapshot.controlled & snapshot.verified)
    load_w[at] = np.maximum(load_w[at], low_w[at] - snapshot.inventory.checkpoint_w[at])
    # A job whose orders keep changing is never read at ease, and its first guess may be far short.
    if len(at := np.flatnonzero(~table.read & snapshot.staying & _running(snapshot))):
        load_w[at] = np.maximum(load_w[at], _surely_drawn_w(snapshot, low_w, at))

    warming = table.warming_until > snapshot.now
    warming &= held.any() & ~(free & (high_w > (1 - NOISE) * load_w))
    free &= ~warming
    afresh = free & ~table.read
    if held.any():
        started = free & (shown_w > SUDDEN * load_w)
        ended = (load_w > SUDDEN * shown_w) & (free | (shown_w < _least_capped_w(snapshot)))
        afresh |= stray & snapshot.controlled & (started | ended)

    outgrown = at_work & ~free & (low_w > load_w + NOISE * snapshot.estimate_w)
    allowed_w = between(load_w, low_w * free, select(free, high_w, NEVER))
    load_w = load_w + (allowed_w - load_w) * -float(np.expm1(-elapsed_s / SMOOTHING_S))
    if afresh.any():
        load_w = select(afresh, _first_figures_w(snapshot, low_w, shown_w, high_w), load_w)
    # A meter still shows a write just after a save, so one reading proves only the rest.
    proved_w = low_w[outgrown] - snapshot.inventory.checkpoint_w[outgrown]
    load_w[outgrown] = np.maximum(load_w[outgrown], proved_w)
    # One that is right at its cap, or has never been let run, wants more than it has shown.
    at_cap = snapshot.estimate_w > (1 - NOISE) * snapshot.cap_w
    stifled = outgrown & at_cap
    held_back = ~snapshot.run | snapshot.throttled
    stifled |= (load_w == 0) & snapshot.staying & snapshot.current & held_back
    stifled |= at_work & ~table.read & snapshot.throttled
    stifled |= at_work & ~free & ~table.read & _guessed_at_its_cap(snapshot, load_w)
    if len(at := np.flatnonzero(stifled & ~stray)):
        load_w[at] = np.maximum(load_w[at], _usual_w(table, snapshot, at))
    if (unregistered := stray & snapshot.allocations.unregistered).any():
        large = unregistered & (load_w > _least_capped_w(snapshot))
        load_w = np.maximum(load_w, table.last_stray_w * (at_cap & (large | (stray & outgrown))))
        table = replace(table, last_stray_w=select(large, load_w, table.last_stray_w))
    load_w *= ~stray | snapshot.allocations.unregistered | snapshot.silent
    until = select(warming, table.warming_until, LONG_AGO)
    return replace(
        table, load_w=load_w, read=(table.read | free) & (load_w > 0), warming_until=until
    )


def without_ended_strays(table: LoadTable, snapshot: SiteSnapshot) -> LoadTable:
    """The table is read once a second, but no answer may count on load that a view shows gone."""
    at = np.flatnonzero((table.number == 0) & (table.load_w > 0) & snapshot.controlled)
    shown_w = excess(snapshot.estimate_w[at] - snapshot.inventory.idle_w[at])
    ended = (table.load_w[at] > SUDDEN * shown_w) & (shown_w < _least_capped_w(snapshot, at))
    if not ended.any():
        return table
    load_w = table.load_w.copy()
    load_w[at[ended]] = shown_w[ended]
    return replace(table, load_w=load_w)


def _least_capped_w(snapshot: SiteSnapshot, servers: Ints | slice = slice(None)) -> Floats:
    """Beyond idle: no cap holds a load under this, so only a lower reading shows that it ended."""
    idle_w, cap_w = snapshot.inventory.idle_w[servers], snapshot.inventory.min_cap_w[servers]
    return np.maximum(UNDER_CAP * cap_w - idle_w, NOISE * idle_w)


def _running(snapshot: SiteSnapshot) -> Mask:
    in_phase = snapshot.current & (snapshot.phase == Phase.RUNNING.value)
    running: Mask = in_phase & snapshot.running & snapshot.run
    return running


def _surely_drawn_w(snapshot: SiteSnapshot, low_w: Floats, servers: Ints) -> Floats:
    """Their `low_w`, less whatever of their estimates is a model's, or may be a save's."""
    read_w = snapshot.envelope.server_table.readings["draw_w"][servers]
    modelled_w = excess(snapshot.estimate_w[servers] - read_w)
    sure_w = low_w[servers] - modelled_w - snapshot.inventory.checkpoint_w[servers]
    return sure_w * ~snapshot.draws.blind[servers]


def _at_work(snapshot: SiteSnapshot) -> Mask:
    """The servers whose readings are of a running job, and hold no writing of a checkpoint."""
    allocations, timing = snapshot.allocations, snapshot.inventory.site.timing
    # A meter goes on showing a save, in which the job may have idled, after that has ended.
    saved_ago_s = np.abs(snapshot.calendar_s - pick(allocations.saved_s, allocations.head))
    busy = saved_ago_s > snapshot.ratings.meter_lag_s + timing.renew_s
    busy = (busy & _running(snapshot) & snapshot.staying) | allocations.unregistered
    return busy & snapshot.controlled & snapshot.verified


def _unrestrained(table: LoadTable, snapshot: SiteSnapshot, at_work: Mask) -> Mask:
    """Those of them that draw all that they want. A unit goes at the pace of its slowest server."""
    unsettled_s = snapshot.ratings.cap_check_s + snapshot.inventory.site.timing.renew_s
    if snapshot.now < snapshot.envelope.server_table.since + unsettled_s:
        return np.zeros_like(at_work)  # The last leader may only just have let any of them go.
    cap_w = np.minimum(snapshot.cap_w, snapshot.envelope.standing.cap_w)
    # The table outlasts both leaders and agents, so it may be alone in knowing what a job wants.
    known_w = (snapshot.inventory.idle_w + table.load_w) * (1 - FIGURE_NOISE) * table.read
    wanted_w = between(known_w, snapshot.free_high_w, snapshot.most_cap_w)
    loose = (cap_w + 1 > wanted_w) | (snapshot.estimate_w < UNDER_CAP * cap_w)
    loose &= cap_w + 1 > snapshot.inventory.knee_w
    loose[snapshot.smoothed.servers[~snapshot.smoothed.found]] = False  # It is being scouted.
    return snapshot.units.servers(snapshot.units.tally(~(at_work & loose)) == 0)


def _guessed_at_its_cap(snapshot: SiteSnapshot, load_w: Floats) -> Mask:
    """Its reading and its figure are both at its cap, so the one can never outgrow the other."""
    cap_w, figure_w = snapshot.cap_w, snapshot.inventory.idle_w + load_w
    return (snapshot.estimate_w > (1 - NOISE) * cap_w) & (figure_w < (1 + NOISE) * cap_w)


def _at_an_old_cap(table: LoadTable, snapshot: SiteSnapshot) -> Mask:
    """Those that may lately have been raised, and have not moved from where an order held them."""
    changed_at = np.maximum(snapshot.changed_at, snapshot.envelope.server_table.since)
    if not (lately := table.read & (changed_at > snapshot.now - REPEATED_S)).any():
        return lately
    reading_w, lowest_w = snapshot.estimate_w, snapshot.inventory.min_cap_w
    unmoved = (np.abs(reading_w - x) < NOISE * x for x in (table.restrained_w, lowest_w))
    return lately & np.logical_or(*unmoved)


def _interval_w(snapshot: SiteSnapshot) -> tuple[Floats, Floats]:
    """Each server's mean beyond idle, if it was read at the top of its swing or at the bottom."""
    swing = pick(snapshot.profiles.swing.astype(np.float32), snapshot.allocations.workload)
    smoothed = snapshot.smoothed.servers
    swing[smoothed] = snapshot.step_w[smoothed] / (
        2 * snapshot.smoothed.trough_w + snapshot.step_w[smoothed]
    )
    reading_w, inventory = snapshot.estimate_w, snapshot.inventory
    high_w = np.minimum(reading_w / (1 - swing + 1e-6), inventory.peak_w)
    return excess(reading_w / (1 + swing) - inventory.idle_w), excess(high_w - inventory.idle_w)


def _with_guesses_w(
    table: LoadTable, snapshot: SiteSnapshot, shown_w: Floats, held: Mask
) -> Floats:
    """The table's figures, with something for servers that this leader has never read at ease.

    No guess is a declared draw: a job that overstates its own would make a drop look larger.
    """
    load_w, inventory = table.load_w.copy(), snapshot.inventory
    # An agent remembers what its job drew with no cap, whoever led then.
    at = np.flatnonzero(snapshot.measured & ~table.read)
    wanted_w = snapshot.envelope.server_table.readings["want_w"][at]
    # An earlier guess gives way only as far as the agent's meter proves it too low.
    wanted_w = wanted_w * (1 - NOISE * (load_w[at] > 0))
    load_w[at] = np.maximum(load_w[at], wanted_w - inventory.idle_w[at])
    at = np.flatnonzero(snapshot.has_job & (load_w == 0))
    metered = snapshot.envelope.metered[at] & snapshot.running[at]
    # What a free hall's baseline guesses must be here too, or it could end unnoticed.
    guessed = (snapshot.silent[at] | snapshot.draws.blind[at]) & ~held[inventory.hall[at]]
    # That, and the estimate while a cap settles, is a model's. It counts only as far as the
    # server's last reading agrees, since the model puts load of no known job at its peak.
    draw_w = snapshot.envelope.server_table.readings["draw_w"][at]
    drawn_w = excess(draw_w - inventory.idle_w[at])
    settling = snapshot.controlled[at] & snapshot.running[at] & (SUDDEN * drawn_w > shown_w[at])
    # With no reading at all, a baseline soon counts it as having lost its lease.
    unread_w = np.where(snapshot.silent[at], snapshot.safe_cap_w[at] - inventory.idle_w[at], NEVER)
    agreed_w = np.minimum(shown_w[at], np.where(draw_w > 0, drawn_w, unread_w))
    load_w[at] = np.where(metered & ~guessed, shown_w[at], agreed_w * (settling | guessed))
    return load_w


def _first_figures_w(
    snapshot: SiteSnapshot, low_w: Floats, shown_w: Floats, high_w: Floats
) -> Floats:
    """The draw that the planner expects, if the first reading allows it, and else that reading."""
    likely, noise_w = snapshot.likely, NOISE * snapshot.estimate_w
    expected_w = likely.running_w(snapshot.most_cap_w) - snapshot.inventory.idle_w
    nearest_w = between(expected_w, low_w, high_w)
    return select(np.abs(nearest_w - expected_w) < noise_w, nearest_w, shown_w)


def _usual_w(table: LoadTable, snapshot: SiteSnapshot, servers: Ints) -> Floats:
    """What other jobs of these servers' workloads have been read to draw, or 0 if none has."""
    workload, usual_w = snapshot.allocations.workload, np.zeros(len(servers))
    for kind in np.unique(workload[servers]).tolist():
        others_w = table.load_w[table.read & (workload == kind)]
        last_w = table.last_seen_w.get(snapshot.inventory.site.workloads[kind].name, 0.0)
        usual_w[workload[servers] == kind] = np.median(others_w) if len(others_w) else last_w
    return usual_w
