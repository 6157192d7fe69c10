"""Choosing what to raise, the most work for each watt first."""

from dataclasses import dataclass

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import (
    Floats,
    Ints,
    Mask,
    between,
    enough,
    excess,
    ranked,
    select,
    sum_by,
)
from wattlease.control.plan.launches import half_launched, unlaunched
from wattlease.control.plan.planner import WORTH_AN_ORDER, Plan
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.lever import SLOPE_S, SLOPE_STEPS

MISJUDGED = 1.03
"""A job may want this much more than its measured peak, and a raise is charged for that."""
OVERSTATED = 0.08
"""Until it is measured, a job may want this much less than it declared, and not yet show that."""
PIONEERS, PIONEERS_FALL = 12, 0.2
"""So many servers of a type are enough to time its caps, if those can take this share of a draw."""
LARGEST_PIONEER = 128
"""Of servers. A larger job would free a swing that costs more of the ramp than timing wins."""
SMALL = 0.1
"""Of the ramp limit. Raises of this size waste little of it, though each is granted whole."""
STRIDE_SHARE = 0.9
"""Of the ramp's room: the most that one job's raise takes, so that it need not wait for all."""
LEAST_STRIDE_W = 5.0
"""Caps that differ by a watt count as the same."""


@dataclass
class Raises:
    """One element a server, in the order in which they should be raised."""

    servers: Ints
    cap_w: Floats
    level_w: Floats
    """The rise in its mean draw."""
    quick_w: Floats
    slow_w: Floats
    slope_w: Floats
    """The most that it can rise at once, while its cap settles, and along its throttle's slope."""

    def __getitem__(self, chosen: slice | Mask | Ints) -> "Raises":
        if isinstance(chosen, np.ndarray) and chosen.dtype == bool and chosen.all():
            return self
        return Raises(*[column[chosen] for column in vars(self).values()])


def light_phase_w(snapshot: SiteSnapshot) -> Floats:
    """By server: under a cap this low its job does not swing, though its meter may read high."""
    misread = snapshot.ratings.meter_bias + snapshot.ratings.meter_noise
    light_w = snapshot.likely.high_w - snapshot.step_w
    light_w *= select(snapshot.measured, 1.0, 1 - OVERSTATED)
    light_w[snapshot.smoothed.servers] = snapshot.smoothed.trough_w
    return light_w * (1 - misread)


def pioneers(snapshot: SiteSnapshot) -> Mask:
    """The smallest jobs on each type whose caps are untimed, and so have half of the ramp's pace.

    Caps are timed on jobs that have been seen with none, so these jobs are raised before the rest.
    """
    inventory, units = snapshot.inventory, snapshot.units
    if not inventory.untimed.any():
        return inventory.untimed
    telling = snapshot.least_cap_w < snapshot.likely.low_w * (1 - PIONEERS_FALL)
    telling &= inventory.untimed & snapshot.controlled & snapshot.run & ~snapshot.throttled
    rows = np.flatnonzero((units.tally(~telling) == 0) & (units.size <= LARGEST_PIONEER))
    rows, chosen = rows[np.argsort(units.size[rows], kind="stable")], np.zeros(units.count, bool)
    types = inventory.type[units.heads[rows]]
    for kind in np.unique(types).tolist():
        its = rows[types == kind]
        chosen[its[: enough(units.size[its], PIONEERS)]] = True
    return units.servers(chosen)


def swing_lifted_w(snapshot: SiteSnapshot, raises: Raises) -> Floats:
    """For each raise of a cap: the part of its `slow_w` that is a swing about the job's mean."""
    at = raises.servers
    low_w, high_w = snapshot.draws.low_w[at], snapshot.draws.high_w[at]
    lifted_w = between(raises.cap_w, low_w, high_w) - between(snapshot.cap_w[at], low_w, high_w)
    return np.minimum(excess(lifted_w), raises.slow_w) / 2


def wanted_raises(
    snapshot: SiteSnapshot, plan: Plan, fine: Mask, first: Mask, parking: Mask, room_w: float
) -> Raises:
    """The next step toward the plan for each server that is below it and can be raised.

    Paused servers among `first` go before all others. Some of those must run for `parking`.
    `room_w` is the largest rise that the ramp has room for in a second.
    """
    at = _raisable(snapshot, plan, fine)
    if not len(at):
        return Raises(at, *np.zeros((5, 0)))
    raises = _next_steps(snapshot, at, _goals_w(snapshot, at, plan), room_w)
    step_w = raises.cap_w - snapshot.cap_w[at]
    worthwhile = (step_w > 1) & _is_worth_an_order(snapshot, plan, fine, at, step_w)
    worthwhile |= step_w > _stride_w(snapshot, at, room_w) - 1
    chosen = np.flatnonzero(worthwhile | ~snapshot.run[at] | snapshot.throttled[at])
    row, worth = snapshot.units.row[at], _worth(snapshot, raises, first)
    # Another scheduler's job starts under the lowest cap, and is owed its least speed at once.
    too_slow = snapshot.cap_w[at] < snapshot.allocations.least_w[at] - 1
    worth[too_slow] += worth[~first[at]].max(initial=0)
    # A gang gains nothing until all its servers have risen, so they go together.
    job_worth = np.zeros(snapshot.units.count, worth.dtype)
    np.maximum.at(job_worth, row, worth)
    order = chosen[ranked(_turns(job_worth, row[chosen]))]
    return _with_waiting_ranks(raises[order], snapshot, parking)


def _turns(job_worth: Floats, row: Ints) -> Ints:
    """For each of these rows: its job's place among theirs, the worthiest first."""
    jobs, turn = np.flatnonzero(np.bincount(row)), np.empty(len(job_worth), np.int32)
    turn[jobs[np.argsort(-job_worth[jobs], kind="stable")]] = np.arange(len(jobs))
    return turn[row]


def _raisable(snapshot: SiteSnapshot, plan: Plan, fine: Mask) -> Ints:
    """The servers that are far enough below the plan, and are fit to take a raise now."""
    units, allocations, changes = snapshot.units, snapshot.allocations, snapshot.envelope.changes
    short_w = plan.cap_w - snapshot.cap_w
    below = (~snapshot.run | (short_w > 1)) & snapshot.responsive & snapshot.current
    below &= plan.run | (unlaunched(snapshot) & half_launched(snapshot))
    at = np.flatnonzero(below & ~allocations.stopping & ~snapshot.envelope.standing.rising)
    at = at[~snapshot.run[at] | _is_worth_an_order(snapshot, plan, fine, at, short_w[at])]
    if not len(at):
        return at
    run, phase, row = snapshot.run[at], snapshot.phase, units.row[at]
    launched = (phase >= Phase.READY.value) & (phase <= Phase.HELD.value)
    fit = launched[at] | (allocations.unregistered[at] & (phase[at] == Phase.EMPTY.value))
    fit &= snapshot.flags[at] & leases.LEASED != 0
    # A raise quotes the server's last report, so its answer to a pause would make that void.
    fit &= run | (snapshot.flags[at] & leases.RUN == 0) | snapshot.declines_pause[at]
    # Raising a cap or a throttle that does not work would only hide that it does not.
    throttled, failing = snapshot.throttled[at], snapshot.flags[at] & leases.OVER_THROTTLE != 0
    # Nothing is hidden if the plan takes no power from its job, and it may be slowing a whole gang.
    capless = snapshot.draws.capless[at] & (plan.cap_w[at] < snapshot.draws.high_w[at])
    fit &= ~(run & np.where(throttled, failing, capless) & plan.priced[at])
    # Ranks that wait for another rise with it, and must do so under the caps that they have now.
    fit &= ~(run & (units.tally(launched & ~snapshot.run) > 0)[row])
    # A new cap would put off the rest of the last one's rise, past the time that it has claimed.
    young = changes.capped_at[at] + snapshot.ratings.cap_settle_s > snapshot.now
    fit &= ~(run & young & (changes.from_w[at] < snapshot.cap_w[at] - 1))
    last_step_s = SLOPE_S * (1 - 1 / SLOPE_STEPS) + snapshot.draws.lag_s[at]
    fit &= changes.rose_at[at] + last_step_s + snapshot.ratings.pause_settle_s <= snapshot.now
    # An agent that has yet to obey a lowering would take its raise from higher up.
    fit &= ~throttled | (snapshot.top_cap_w[at] <= snapshot.cap_w[at] + 1)
    # A job resumed or launched under a cap that is still falling would overshoot its claim.
    at_rest = snapshot.run | snapshot.throttled | _is_settled(snapshot, slice(None))
    # A gang starts together, so no rank is launched until all have their shards.
    ready = phase == Phase.READY.value
    unready = units.tally(~snapshot.current | (phase < Phase.READY.value) | (ready & ~at_rest)) > 0
    return at[fit & at_rest[at] & ~(ready[at] & unready[row])]


def _is_worth_an_order(
    snapshot: SiteSnapshot, plan: Plan, fine: Mask, at: Ints, step_w: Floats
) -> Mask:
    """A small step of a cap is worth one only where no limit is tight, and it changes something."""
    high_w = snapshot.draws.high_w[at]
    matters = (snapshot.cap_w[at] < high_w) | (plan.cap_w[at] >= snapshot.most_cap_w[at])
    loose = ~plan.priced[at] | (fine[at] & snapshot.rested[at])
    too_slow = snapshot.cap_w[at] < snapshot.draws.floor_w[at]
    return (step_w > WORTH_AN_ORDER * high_w) | (matters & loose) | too_slow


def _is_settled(snapshot: SiteSnapshot, at: Ints | slice) -> Mask:
    settled = snapshot.changed_at[at] < snapshot.now - snapshot.ratings.cap_check_s
    return settled & (snapshot.top_cap_w[at] <= snapshot.cap_w[at] + 1)


def _next_steps(snapshot: SiteSnapshot, at: Ints, goal_w: Floats, room_w: float) -> Raises:
    """A throttle is loosened before a cap is raised. A job resumes under the cap that it has."""
    inventory, draws = snapshot.inventory, snapshot.draws[at]
    from_w, resumes, most_w = snapshot.cap_w[at], ~snapshot.run[at], _most_wanted_w(snapshot, at)
    # A cap far above the draw is crossed sooner than it settles, so it first goes just above.
    # Only a reading from after that shows whether the job has come to want more.
    above = _is_settled(snapshot, at) & snapshot.verified[at] & (from_w >= most_w - 1)
    step_w = select(above, goal_w, between(most_w, from_w, np.maximum(goal_w, from_w)))
    furthest_w = from_w + _stride_w(snapshot, at, room_w)
    step_w = select(np.minimum(step_w, most_w) > furthest_w, furthest_w, step_w)
    # An agent lifts any raise to the lowest cap, which a new site file may have put above its own.
    cap_w = np.maximum(select(resumes, from_w, step_w), inventory.min_cap_w[at])
    # One reading over its cap does not prove that a raise will have no effect.
    slow_w, slope_w = excess(np.minimum(most_w, cap_w) - from_w), np.zeros_like(from_w)
    if (throttled := snapshot.throttled[at]).any():
        span_w = _unthrottled_w(snapshot, at) - draws.idle_w
        size = snapshot.units.size[snapshot.units.row[at]].astype(np.float32)
        job_w = min(STRIDE_SHARE * room_w * SLOPE_S, ramp_limit.usual_move_w(inventory.site))
        stride = np.maximum(job_w / size, LEAST_STRIDE_W) / span_w.clip(1)
        sloped_w = np.minimum(np.ceil(draws.order_w(draws.share(from_w) + stride)), draws.knee_w)
        cap_w = select(throttled, between(goal_w, from_w, sloped_w), cap_w)
        # A slope begins where its throttle stands, so it takes the rest of a dip along.
        dip = select(snapshot.flags[at] & leases.DIPPING != 0, inventory.rated_dip[at], 1.0)
        slope_w = (draws.share(cap_w) - draws.share(from_w) * dip) * span_w * throttled
        slow_w = slow_w * ~throttled
    quick_w, was_w = np.zeros_like(from_w), draws.running_w(from_w)
    if resumes.any():
        quick_w = resumes * (_resumed_w(snapshot, at) - draws.idle_w)
        was_w = select(resumes, draws.stopped_w(from_w), was_w)
    return Raises(at, cap_w, draws.running_w(cap_w) - was_w, quick_w, slow_w, slope_w)


def _stride_w(snapshot: SiteSnapshot, at: Ints, room_w: float) -> Floats:
    """The most that each one's cap may rise at a time, so that its whole gang's rise fits the ramp.

    A gang runs at the pace of its slowest server. If some of its caps were lifted all the way
    before the others, all those servers would rise together with the last.
    """
    units, smoothed = snapshot.units, snapshot.smoothed
    # While a smoothed job's trough is looked for, only a few of its servers may go above it.
    staying = smoothed.servers[smoothed.cap_w <= smoothed.trough_w]
    staying = staying[snapshot.cap_w[staying] >= snapshot.most_cap_w[staying] - 1]
    size = units.size - np.bincount(units.row[staying], minlength=units.count)
    size = size[units.row[at]].clip(1).astype(np.float32)
    site = snapshot.inventory.site
    # A cap takes two seconds or so, so even the least room has space for twice itself.
    step_w = STRIDE_SHARE * max(room_w, 2 * ramp_limit.least_step_w(site))
    step_w = min(step_w, ramp_limit.usual_move_w(site))
    return np.maximum(step_w / size, LEAST_STRIDE_W)


def _most_wanted_w(snapshot: SiteSnapshot, at: Ints) -> Floats:
    """The most that each one's job can draw with no cap: its peak, unless the job is known."""
    inventory, high_w = snapshot.inventory, snapshot.draws.high_w[at]
    # A cap also holds back what a checkpoint that is being written would add.
    saving = snapshot.phase[at] == Phase.SAVING.value
    most_w = high_w * MISJUDGED + inventory.checkpoint_w[at] * saving
    # One that sits at a cap just above its old peak has come to want more while it was held down.
    outgrown = snapshot.run[at] & (snapshot.cap_w[at] >= most_w - 1)
    outgrown &= snapshot.envelope.server_table.readings["draw_w"][at] > (2 * high_w + most_w) / 3
    known = snapshot.measured[at] & ~outgrown
    return np.minimum(select(known, most_w, np.inf), inventory.peak_w[at])


def _goals_w(snapshot: SiteSnapshot, at: Ints, plan: Plan) -> Floats:
    """The plan's caps. While many wait, though, each stops first at the top of its job's swing.

    The rest of the way is claimed for what estimates miss, and mostly goes unused. A server that
    is large beside the limit has to wait for each turn, so it takes only one.
    """
    site, goal_w, cap_w = snapshot.inventory.site, plan.cap_w[at], snapshot.cap_w[at]
    if not (stops := snapshot.measured[at] & ~plan.priced[at]).any():
        return goal_w
    from_w = select(snapshot.run[at], cap_w, snapshot.inventory.idle_w[at])
    top_w = snapshot.likely.high_w[at]
    wanted_w = excess(np.minimum(goal_w, snapshot.draws.high_w[at] * MISJUDGED) - from_w)
    # With under a second's worth to raise, nothing waits long behind what goes unused.
    if wanted_w.sum() < ramp_limit.top_pace_w_per_s(site):
        return goal_w
    stops &= wanted_w < SMALL * ramp_limit.largest_step_w(site)
    stops &= top_w - cap_w > WORTH_AN_ORDER * top_w
    return select(stops, np.minimum(top_w, goal_w), goal_w)


def _worth(snapshot: SiteSnapshot, raises: Raises, first: Mask) -> Floats:
    """The work that each raise gains, for each watt that it claims in the ramp."""
    at, draws, allocations = raises.servers, snapshot.draws, snapshot.allocations
    low_w, high_w, idle_w = draws.low_w[at], draws.high_w[at], snapshot.inventory.idle_w[at]
    level_w = draws[at].running_w(np.maximum(snapshot.cap_w[at], draws.knee_w[at]))
    share = np.maximum((level_w - idle_w) / ((low_w + high_w) / 2 - idle_w), 1e-3)
    curves = snapshot.profiles.speed_curves(allocations, at)
    worth = allocations.weight[at] * curves.speed_for_share(share) / (high_w - idle_w)
    capped = snapshot.run[at] & ~snapshot.throttled[at]
    used = (raises.level_w + 1) / (raises.slow_w - swing_lifted_w(snapshot, raises) + 1)
    worth *= 1 + 1e3 * pioneers(snapshot)[at]
    return worth * select(
        capped, curves.exponent(share) * used, 1 + 1e6 * (first[at] & ~snapshot.run[at])
    )


def _with_waiting_ranks(raises: Raises, snapshot: SiteSnapshot, parking: Mask) -> Raises:
    """Ranks that were resumed earlier wait for the last one, and may rise only with it.

    A promise to park comes before the ramp limit, so such a job does not wait for that much room.
    """
    units, at = snapshot.units, raises.servers
    resumes = np.flatnonzero(~snapshot.run[at] & ~parking[at])
    row = units.row[at[resumes]]
    last = np.diff(row, append=-1) != 0
    resumes, row = resumes[last], row[last]
    waiting = units.tally(snapshot.run)[row]
    raises.quick_w[resumes] *= 1 + waiting
    if waiting.any():
        raises.quick_w[resumes] += _above_w(snapshot, at[resumes])
    return raises


def _above_w(snapshot: SiteSnapshot, last: Ints) -> Floats:
    """For each of these ranks: how much higher than it the running ranks of its job may go."""
    units = snapshot.units
    place = np.full(units.count + 1, -1)
    place[units.row[last]] = np.arange(len(last))
    ranks = np.flatnonzero(snapshot.run & (place[units.row] >= 0))
    job = place[units.row[ranks]]
    above_w = excess(_resumed_w(snapshot, ranks) - _resumed_w(snapshot, last)[job])
    return sum_by(job, above_w, len(last))


def _resumed_w(snapshot: SiteSnapshot, at: Ints) -> Floats:
    """The most that each can draw under the order that it has."""
    draws = snapshot.draws[at]
    share = draws.share(snapshot.cap_w[at])
    share += (1 - share) * draws.left
    return draws.idle_w + share * (_unthrottled_w(snapshot, at) - draws.idle_w)


def _unthrottled_w(snapshot: SiteSnapshot, at: Ints) -> Floats:
    """The same with no throttle, under a cap that may still be falling."""
    most_w, falling_w = _most_wanted_w(snapshot, at), snapshot.envelope.changes.falling_cap_w
    cap_w = np.maximum(snapshot.cap_w[at], falling_w(at, snapshot.now)).astype(np.float32)
    return select(snapshot.draws.capless[at], most_w, np.minimum(most_w, cap_w))
