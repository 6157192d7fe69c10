"""What status says of large jobs' swings."""

from collections import defaultdict
from collections.abc import Mapping

from wattlease.control import ramp_limit
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.smoothing.smoother import Smoother, WatchedJob, whole_step_w
from wattlease.ledger.records import JobRecord
from wattlease.model.swing_views import SwingView

LISTED_JOBS = 20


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
