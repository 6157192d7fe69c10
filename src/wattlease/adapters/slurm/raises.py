"""A limit that somebody raises into a booking needs a grant, as a start with that limit would."""

from wattlease.adapters.common.grants import REFUSALS_PER_PASS
from wattlease.adapters.common.ports import HoldSpan, LogPort
from wattlease.adapters.slurm.grants import StartGrants
from wattlease.adapters.slurm.notes import allowed_end, is_raised
from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.adapters.slurm.view import SlurmView


def judge_raises(
    view: SlurmView,
    jobs: list[QueueEntry],
    spans: list[HoldSpan],
    grants: StartGrants,
    log: LogPort,
) -> dict[str, bool]:
    """By job id: whether its new limit may stand. Those that are left out wait for a later pass."""
    verdicts, asked = {}, 0
    for job in filter(is_raised, jobs):
        # Slurm shows no end for a suspended job, which may go on at any time.
        old_end = view.now if job.suspended else allowed_end(job) + view.policy.overrun_s
        new_end = min(job.ends_at, view.now + job.limit_s) + view.policy.overrun_s
        if not any(old_end < span.until and span.since < new_end for span in spans):
            verdicts[job.id] = True
        elif asked < REFUSALS_PER_PASS:
            asked += 1
            verdicts[job.id] = grants.may_run_on(job, new_end - view.now, view)
            if not verdicts[job.id]:
                log("raise_refused", slurm_job=job.id, to_min=job.limit_min)
    return verdicts
