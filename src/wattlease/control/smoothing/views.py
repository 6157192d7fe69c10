"""What status says of large jobs' swings, and of the other ways in which power could jolt."""

from collections import defaultdict
from collections.abc import Mapping

from wattlease.control import ramp_limit
from wattlease.control.arrays import excess
from wattlease.control.bounds.allowances import swing_margin_w
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.smoothing.smoother import Smoother, WatchedJob, whole_step_w
from wattlease.ledger.records import JobRecord
from wattlease.model.swing_views import LeaderlessFall, SwingView

LISTED_JOBS = 20
BAND_HZ = 0.1, 2.0
"""Load that cycles at these frequencies can set a grid's generators swinging against each other."""


def swing_views(
    smoother: Smoother, snapshot: SiteSnapshot, jobs: Mapping[int, JobRecord]
) -> list[SwingView]:
    """The jobs that are smoothed, or whose meters show a swing over the ramp limit."""
    by_name = defaultdict[str, list[WatchedJob]](list)
    for each in smoother.watched:
        if (job := jobs.get(each.number)) and job.placed:
            by_name[job.spec.external or job.id].append(each)
    views = (_view(name, its, smoother, snapshot) for name, its in by_name.items())
    listed = (view for view in views if view.breaks_ramp or view.cap_w is not None)
    return sorted(listed, key=lambda view: (-view.left_mw, view.job))[:LISTED_JOBS]


def band_swing_w(smoother: Smoother, snapshot: SiteSnapshot) -> float:
    """The most that the site cycles by in `BAND_HZ`, from trough to peak, by jobs' own swings.

    Servers report once a second, which cannot show that band, so it is worked out from its causes.
    """
    units, period_s = snapshot.units, snapshot.job_period_s
    swings_w = snapshot.job_swing_w.copy()
    for job in smoother.watched:
        at, swing = job.servers, job.swing
        if (row := units.row[at[0]]) == units.count:  # It has ended since the last round.
            continue
        seen_w = (snapshot.cap_w[at] - swing.trough_w).clip(0, swing.step_w) * snapshot.run[at]
        swings_w[row] = max(swings_w[row], float(seen_w.mean()) * units.size[row] / 2)
    in_band = (period_s >= 1 / max(BAND_HZ)) & (period_s <= 1 / min(BAND_HZ))
    return 2 * swing_margin_w(swings_w[in_band])


def leaderless_fall(snapshot: SiteSnapshot) -> LeaderlessFall:
    """From the servers' draws at this moment."""
    over_w = excess(snapshot.estimate_w - snapshot.inventory.safe_cap_w) * ~snapshot.draws.capless
    site = snapshot.inventory.site
    return LeaderlessFall.of(float(over_w.sum(dtype=float)), site, snapshot.ratings)


def _view(name: str, its: list[WatchedJob], smoother: Smoother, view: SiteSnapshot) -> SwingView:
    capped = [job for job in its if job.number in smoother.smoothed]
    free = [job for job in its if job.number not in smoother.smoothed]
    free_w = sum(job.swing.step_w * len(job.servers) for job in free)
    whole_w = free_w + sum(whole_step_w(job, view) * len(job.servers) for job in capped)
    left_w = free_w + sum(float(view.step_w[job.servers].sum()) for job in capped)
    return SwingView(
        job=name,
        servers=sum(len(job.servers) for job in its),
        swing_mw=whole_w / 1e6,
        left_mw=left_w / 1e6,
        cap_w=float(view.most_cap_w[capped[0].servers].min()) if capped else None,
        breaks_ramp=left_w > ramp_limit.largest_step_w(view.inventory.site),
    )
