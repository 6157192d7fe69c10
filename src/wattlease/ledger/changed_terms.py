"""What a change to the inventory does to the jobs that began, or were measured, before it."""

from wattlease.ledger.records import JobRecord, State
from wattlease.ledger.stops import workload_of
from wattlease.model.job_terms import JobTerms

TERMS_FROM_FORMAT = 6


def outlives_slice_terms(job: JobRecord, old: JobTerms, new: JobTerms) -> bool:
    sliced, name = job.placed and job.spec.pause == "slice", job.spec.workload
    return sliced and job.slice_terms is None and old.slices.get(name) != new.slices.get(name)


def change_terms(state: State, old: JobTerms, new: JobTerms) -> None:
    """Instances keep the slices that they were told, and outdated measurements are forgotten."""
    if old == new:
        return
    void = {name for name in old.stops if new.voids_stop(name, old.stops)}
    for job in state.jobs.values():
        if outlives_slice_terms(job, old, new):
            job.slice_terms = old.slices.get(job.spec.workload)
        if job.spec.workload in void:
            job.stop = None
    state.stops = {kind: x for kind, x in state.stops.items() if workload_of(kind) not in void}
    if any(old.stops[name].meter_lag_s != new.stops[name].meter_lag_s for name in void):
        state.cap_speeds, state.throttles = {}, {}  # The rated lag was taken off each.
