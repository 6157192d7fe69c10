"""Runs a simulated site on which jobs come and go, and plans from the history that it leaves."""

from datetime import UTC
from random import Random

import numpy as np
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.config.contract_events import ContractEvents
from wattlease.config.contract_file import Contract
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.sizing.job_history import read_history
from wattlease.sizing.study import Study
from wattlease_lab.scenario.schema import JobGroup, JobProfile, ServerGroup

CPU = ServerGroup("cpu", 1, 300, min_cap_w=930, peak_w=1500, boot_s=5, checkpoint_w=90)
WORKLOADS = replace(WORK, swing=0.03, swing_period_s=4), JobProfile("solver", "cpu", 1400, 0.5)
TICK_S = 0.5


def busy_site(seed, scale):
    """It has 60 servers for each step of `scale`."""
    jobs = (
        JobGroup("work", 2 * scale, nodes=4, pause="default", checkpoint_gb=4),
        JobGroup("work", 18 * scale, pause="default", checkpoint_gb=1),
        JobGroup("work", 6 * scale, checkpoint_gb=1),
        JobGroup("work", 2 * scale, pausable=False, checkpoint_gb=1),
        JobGroup("solver", 16 * scale, pause="default", checkpoint_gb=1),
    )
    kinds = replace(GPU, count=40 * scale), replace(CPU, count=20 * scale)
    layout = {"halls": 2, "rack_size": 10, "ramp_mw_per_s": 0.05 * scale}
    return LiveSite(seed=seed, server_types=kinds, workloads=WORKLOADS, jobs=jobs, layout=layout)


class Accounting:
    """Notes each job's start and end, as a scheduler would."""

    def __init__(self, live):
        self._live, self._rows = live, {}
        self._note(live.world.calendar(-86_400))

    def wait(self, seconds):
        for _ in range(int(seconds / TICK_S)):
            self._live.wait(TICK_S)
            self._note(self._live.world.calendar(0))

    def _note(self, at):
        placed = {n: job for n, job in self._live.leader.ledger.state.jobs.items() if job.placed}
        for number, job in placed.items():
            terms = job.spec.workload, job.spec.pause, job.spec.checkpoint_gb
            self._rows.setdefault(number, [at, "", " ".join(job.servers), *terms])
        for number in self._rows.keys() - placed.keys():
            self._rows[number][1] = self._rows[number][1] or at

    def history(self, path):
        rows = (",".join(map(str, row)) for row in self._rows.values())
        path.write_text("\n".join(("start,end,servers,workload,pause,checkpoint_gb", *rows)))
        with path.open("rb") as file:
            return read_history(path, file, self._live.cluster.site, UTC)


class Trial:
    def __init__(self, seed, scale):
        self._live, self._rng = busy_site(seed, scale), Random(seed)
        self._accounting, self._offered_mw = Accounting(self._live), {}

    def end_jobs(self, count):
        jobs = self._live.leader.ledger.state.jobs.values()
        for name in self._rng.sample([job.id for job in jobs if job.state == "running"], count):
            self._live.send(api.CancelJob(name))

    def start_jobs(self, count):
        for _ in range(count):
            spec = JobSpec(self._rng.choice(WORKLOADS).name, checkpoint="api")
            self._live.send(api.SubmitJob(f"new-{self._rng.getrandbits(32)}", spec))

    def sample(self, *waits_s):
        """Ask for the offer after each of these waits."""
        for wait_s in waits_s:
            self._accounting.wait(wait_s)
            moment_s, offer = self._live.world.calendar(0).timestamp(), api.GetOffer()
            self._offered_mw[moment_s] = [firm.firm_mw for firm in self._live.ask(offer).firm]

    def planned_over_offered(self, path):
        """A row for each sample, and a column for each deadline."""
        contract = Contract("UTC", events=ContractEvents(hold_s=3600))
        study, moments_s = Study(self._live.cluster.site, True, contract), [*self._offered_mw]
        history, costed = self._accounting.history(path), np.zeros(len(moments_s), bool)
        planned_w = [each.firm_w for each in study.figures(history, np.array(moments_s), costed)]
        return np.array(planned_w) / 1e6 / np.array([*self._offered_mw.values()])


def usual_and_sudden(path, seed, scale):
    """The ratios while single jobs come and go, and then while a tenth of them do so at once.

    For its size, the first part has about twice the turnover of a million jobs a month on 12,000.
    """
    trial, turns, waits_s = Trial(seed, scale), 3, (1, 3, 8)
    for _ in range(turns):
        trial.end_jobs(1)
        trial.sample(*waits_s)
        trial.start_jobs(1)
        trial.sample(*waits_s)
    trial.sample(20)
    trial.end_jobs(5 * scale)
    trial.sample(1, 2, 4, 8)
    trial.start_jobs(5 * scale)
    trial.sample(1, 2, 4, 8, 15, 20, 30)
    return np.split(trial.planned_over_offered(path), [2 * turns * len(waits_s)])
