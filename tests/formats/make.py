"""Made the folder `0.6.0`. It runs only on that release, which is commit 427082b1.

    RELEASE/bin/python -m tests.formats.make tests/formats/0.6.0

The JSON files in `expected` are that release's own reading of what it stored.
This file as that commit has it made `0.5.0`, and so on back to `0.1.0`.
"""

import json
import shutil
import sys
import tempfile
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path

from blake3 import blake3
from msgspec import msgpack
from msgspec.structs import replace

from tests.formats.plain import plain
from wattlease import raft
from wattlease.cli.setup import load_site
from wattlease.control.copies.papers import InventoryPaper, JobPaper
from wattlease.daemons.arming_file import ArmingFile
from wattlease.daemons.assignments import AssignmentFile
from wattlease.fleet import entries as f
from wattlease.fleet.ledger import FleetLedger
from wattlease.fleet.state import FleetState, ShareHold, Stake
from wattlease.ledger import entries as e
from wattlease.ledger import eras, loads, memory, shares, standing, teams
from wattlease.ledger.chronicle import Hour
from wattlease.ledger.limit_rows import LimitRow
from wattlease.ledger.records import (
    FORMAT,
    EventRecord,
    MaintenanceRecord,
    Point,
    StartLoad,
    State,
    Step,
)
from wattlease.ledger.reserves import FiringRecord, ReserveRecord
from wattlease.ledger.schedules import ScheduleAnswer
from wattlease.ledger.state import Ledger, encode
from wattlease.ledger.stops import CapSpeed, StopSample, stop_kind
from wattlease.model import packing
from wattlease.model.access import Identity
from wattlease.model.api import BoundFleet, EventRequest, JoinSite, Problem, SetTeam, TieSite
from wattlease.model.calls import Call
from wattlease.model.copies import Fence, Relocation
from wattlease.model.failures import Blame, Failure
from wattlease.model.job_terms import SliceTerms
from wattlease.model.jobs import (
    ExitCheckpoint,
    JobOwner,
    JobSpec,
    Manifest,
    Shard,
    ShardKey,
    Tenants,
)
from wattlease.model.papers import LastHeard
from wattlease.model.reserves import ReserveRequest
from wattlease.model.roster import Assignment
from wattlease.model.schedule_views import IntervalAnswer
from wattlease.model.schedules import ScheduleInterval
from wattlease.model.shares import SiteFacts
from wattlease.model.standing import PlannedLimit, StandingLimitRequest
from wattlease.model.stop_curves import StopMeasure
from wattlease.model.tasks import Start
from wattlease.model.triggers import Arm, Arming, GoodTokens, KeptArming, Trigger
from wattlease.model.views import Departures, Period
from wattlease.persistence import backups, genesis, logdisk
from wattlease.replication import access
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings
from wattlease.security.keys import ClusterKey, roles
from wattlease.security.profile import Profile
from wattlease.security.tokens import Tokens, hashed
from wattlease.shards.disk import Draft, ShardDisk
from wattlease.shards.pack import pack_files
from wattlease.system.logs import Log

CLUSTER = "test-only"
NOON = datetime(2026, 6, 1, 12, tzinfo=UTC)
STREAM = pack_files({"state": b"step 100"})
SHARD = Shard(len(STREAM), blake3(STREAM).digest(), ("s0", "s1"))
API_JOB = JobSpec("solver", ("solve", "ø"), pause="step", pause_s=2, checkpoint="api")
EXIT_JOB = JobSpec(
    "solver",
    ("solve",),
    weight=2.5,
    pause="freeze",
    checkpoint="exit",
    on_exit=ExitCheckpoint(("*.restart",), ("solve", "--resume"), signal="SIGUSR1"),
    env={"MODE": "fast"},
)
SITE = """\
name = "Tromsø"
ramp_mw_per_s = "1MW/s"
storage_gb_per_s = "2GB/s"
slice_gap_mw = "2MW"
slice_overshoot = "9%"
inventory = "inventory.csv"
servers = [{ names = "n[00-19]", type = "cpu", hall = "a", rack_size = 4 }]
controllers = [{ name = "c0", address = "127.0.0.1:7400", api = "127.0.0.1:7443" }]
relays = [{ name = "r0", address = "127.0.0.1:7410" }, { name = "r1", address = "127.0.0.1:7411" }]
stores = [
    { name = "s0", address = "127.0.0.1:7420", hall = "a" },
    { name = "s1", address = "127.0.0.1:7421", hall = "b" },
    { name = "s2", address = "127.0.0.1:7422" },
]
ratings = { cap_settle_s = "2s", meter_lag_s = "500ms", clock_error_s = "4ms" }
timing = { lease_s = "4.6s" }
store = { scrub_rest_s = "10min" }
jobs = { cgroups = false }

[[server_types]]
name = "cpu"
idle_w = "300W"
min_cap_w = "930W"
peak_w = "1.5kW"
checkpoint_w = "90W"

[[workloads]]
name = "solver"
server_type = "cpu"
busy_w = "1.4kW"
swing = "3%"
swing_period_s = "4s"
slowdown = 0.5
"""
INVENTORY = "Name,Type,Hall,Rack,Host\nn[20-59],cpu,b,B-1,127.0.1.[1-40]\n"


class History:
    """Each round adds one of everything, on ids and servers of its own."""

    def __init__(self, site):
        self._site = site
        self.ledger, self.records, self.at = Ledger(State()), [], NOON
        self._servers = (f"n{number:02}" for number in range(60))

    def log(self, change, actor="", call=None):
        self.records.append(encode(e.Record(FORMAT, self.at, actor, change, call)))
        self.ledger.apply(self.records[-1])

    def add_round(self, name):
        self._change_inventory()
        self._add_access(name)
        self._add_jobs(name)
        self._add_sliced(name)
        self._add_found(name)
        self._add_generations(name)
        self._add_amended(name)
        self._add_disputed(name)
        self._add_events(name)
        self._add_reserves(name)
        self._add_standing_limits(name)
        self._add_schedules(name)
        self._add_teams(name)
        self._add_tie(name)
        self._add_leaders_notes(name)
        for sleep in ("stopping", "off", "waking"):
            self.log(e.SleepChanged([next(self._servers)], sleep))
        for service in ("drained", "dead"):
            self.log(e.ServiceChanged(next(self._servers), service), "operator")
        self.log(e.Noted("member removed", "c1"), "operator")

    def _change_inventory(self):
        if self.ledger.state.inventory is None:
            self.log(e.InventoryChanged(0, packing.pack(self._site)))
        revision = self.ledger.revision + 1
        changed = replace(self._site, storage_gb_per_s=2.0 + revision, ramp_mw_per_s=1.0 + revision)
        packed = packing.pack(changed)
        self.log(e.InventoryChanged(revision, packed, {"cpu": 950.0}, "storage"), "operator")

    def _add_access(self, name):
        for role in ("operator", "read"):
            who = Identity(f"{name}-{role}", role)
            self.log(access.TokenCreated(hashed(who.name), who), "operator")
        self.log(access.TokensRevoked((hashed(f"{name}-read"),)), "operator")
        until = self.at + timedelta(days=1)
        self.log(access.EnrolmentOpened(hashed(name), ("n28", "n29"), until), "operator")
        self.log(access.NodeEnrolled(hashed(name), "n28", hashed("claim")), "n28")

    def _add_amended(self, name):
        """A booked drop that is made deeper."""
        name = self._answer(f"{name}-amended", start=self.at + timedelta(hours=1, seconds=5))
        event = self.ledger.state.events[name]
        self.log(e.AmendmentRefused(name, "first"), "grid")
        deeper, steps = replace(event.request, drop_mw=0.011), [Step(event.due, 19_500.0)]
        self.log(e.EventAmended(name, 1, deeper, event.start, 19_000.0, steps), "grid")
        points = [Point(float(s), 18_000.0, 0.0, 0.8, 17_900.0, 18_100.0) for s in range(32)]
        load = StartLoad(event.start, [Period(self.at, event.start, 0.0295)])
        left = [Departures("parked", 1, 1, self.at, event.start)]
        self.at += timedelta(seconds=40)
        lost_s = {self.ledger.job_named[name.replace("amended", "limited")].number: 4.0}
        self.log(
            e.EventWatched(name, points, lost_s, 0.5, False, True, event.start, load, left, 3.0)
        )

    def _add_disputed(self, name):
        """A booking with refusals before and after an amendment, and a call that was answered."""
        name = self._answer(f"{name}-disputed", start=self.at.replace(year=2098))
        event = self.ledger.state.events[name]
        self.log(e.AmendmentRefused(name, "first", 11_000.0, "the lowest caps"), "grid")
        longer = replace(event.request, hold_s=40)
        self.log(e.EventAmended(name, 1, longer, event.start, 20_000.0, [], self.at, None, "next"))
        self.log(e.AmendmentRefused(name, "last", 12_000.0, "the lowest caps"), "grid")
        call = Call(name, self.at.timestamp() + 3)
        self.log(e.CallAnswered(Problem("not_found", "there is no job")), "operator", call)

    def _add_generations(self, name):
        """One with two checkpoints and failing saves, and a Slurm job that has freed a server."""
        job = self._start(f"{name}-twice-saved", EXIT_JOB)
        self._save(job)
        self.log(e.CheckpointAsked(job.number), "operator")
        self.log(e.JobCheckpointed(job.number, Manifest(8, job.token, 200.0, (SHARD,)), False, 1))
        self.log(e.SavesFailing(job.number, job.token))
        job = self._submit(f"{name}-shrunk", JobSpec("solver", servers=2, external=f"slurm:{name}"))
        self.log(e.JobPlaced(job.number, 0, (next(self._servers), next(self._servers)), (77, 77)))
        self.log(e.ServersFreed(job.number, job.servers[1:]), "operator")

    def _add_events(self, name):
        for verdict, power_w in (("kept", 19_000.0), ("missed", 23_000.0)):
            self._trace(self._answer(f"{name}-{verdict}"), range(32), power_w)
        self._trace(self._answer(f"{name}-unknown", hall="a"), range(15), 19_000.0)
        cancelled = self._answer(f"{name}-cancelled")
        self.at += timedelta(seconds=20)
        self.log(e.EventCancelled(cancelled), "grid")
        self._trace(cancelled, range(22), 19_000.0)
        self._answer(f"{name}-booked", start=self.at.replace(year=2099))
        request = EventRequest(f"{name}-refused", 10, 20, limit_mw=0.001)
        refusal = EventRecord(request, self.at, 30_000.0, "grid", None, 12_000.0, "the lowest caps")
        self.log(e.EventAnswered(refusal), "grid")
        self._trace(self._answer(f"{name}-open"), range(15), 19_000.0, closed=False)

    def _add_reserves(self, name):
        """One that has fired and is armed again, and one that was cancelled."""
        period = self.at, self.at.replace(year=2097)
        for each in (f"{name}-armed", f"{name}-withdrawn"):
            request = ReserveRequest(each, 0.004, *period, 1.0, 20.0, trigger_hz=49.7)
            number = len(self.ledger.state.reserves) + 1
            self.log(e.ReserveAnswered(ReserveRecord(request, "grid", number, [period])), "grid")
        self.log(e.ReserveCancelled(f"{name}-withdrawn"), "grid")
        reserve = self.ledger.state.reserves[f"{name}-armed"]
        request = EventRequest(f"{name}-firing", 1, 20, drop_mw=0.004)
        event = EventRecord(request, self.at, 30_000.0, "grid", 26_000.0)
        event.reserve = reserve.request.id
        firing = FiringRecord(reserve.armed_firing, request.id, True, [(self.at, 1.0)], ["call"])
        self.log(e.ReserveFired(event.reserve, firing, event))
        self.at += timedelta(seconds=20)
        self.log(e.FiringReleased(event.reserve, firing))
        self._trace(request.id, range(22), 25_000.0)
        self.log(e.ReachMeasured(0.05))

    def _add_standing_limits(self, name):
        now_s = int(self.at.timestamp())
        for each in (f"{name}-standing", f"{name}-ended"):
            record = standing.StandingRecord(StandingLimitRequest(each, 0.02, 10), "grid", self.at)
            self.log(standing.StandingAnswered(each, record), "grid")
            self.log(standing.AdapterNamed(each, "dnp3"), "grid")
            limit = standing.TakenLimit(1, 25_000.0, now_s, now_s + 10, now_s + 10)
            self.log(standing.LimitTaken(each, limit, 30_000.0), "grid")
            later = PlannedLimit(self.at.replace(year=2095), 0.024, self.at)
            self.log(standing.LimitsPlanned(each, 1, (later,)), "grid")
            rows, watch = [LimitRow(now_s, now_s + 20, 20, 5e5)], standing.Watch(now_s + 20, 1, 2)
            self.log(standing.StandingWatched(each, now_s + 20, 3e4, rows, watch, [], False))
        self.at += timedelta(seconds=20)
        self.log(standing.StandingCancelled(f"{name}-ended"), "grid")

    def _add_schedules(self, name):
        start = self.at.replace(year=2096)
        asked = ScheduleInterval(start, start + timedelta(hours=1), limit_mw=0.02)
        for each in (f"{name}-schedule", f"{name}-dropped"):
            intervals = [IntervalAnswer(asked, "feasible")]
            request = EventRequest(f"{each}.1", 10, 3600, limit_mw=0.02, start=start)
            event = EventRecord(request, start, 30_000.0, "grid", 20_000.0, schedule=each)
            answer = ScheduleAnswer(each, 1, None, None, "grid", intervals)
            self.log(e.ScheduleAnswered(answer, [event]), "grid")
        self.log(e.ScheduleCancelled(f"{name}-dropped"), "grid")

    def _add_teams(self, name):
        """A team whose job shares its server, and has lost time."""
        self.log(teams.TeamSet(SetTeam(name, weight=2.0, members=("ada",))), "operator")
        spec = JobSpec("solver", external=f"slurm:{name}-shared", tenants=Tenants(("1",)))
        self.log(e.JobSubmitted(f"{name}-shared", spec, team=name), "operator")
        job = self.ledger.job_named[f"{name}-shared"]
        self.log(e.JobPlaced(job.number, 0, (next(self._servers),), (77,), secret="test only"))
        amended = replace(spec, tenants=Tenants(("1", "2"), revision=1))
        self.log(e.JobAmended(job.number, amended, name), "operator")
        self.log(teams.TimeLost({job.number: 3.0}))

    def _add_tie(self, name):
        version = (1, 1, len(self.ledger.state.events))
        self.log(shares.FleetTied(TieSite("north", "tromso", version, 0)), "fleet")
        self.log(shares.FleetBounded(BoundFleet(0.01, 3600)), "operator")
        self.log(shares.ShareSet(name, version, [f"{name}-booked"], self.at.replace(year=2099)))
        self.log(eras.EraBegun(name, False))
        self.log(eras.EraChecked(name))

    def _add_leaders_notes(self, name):
        now_s = self.at.timestamp()
        spans = [loads.FreeSpan(now_s, 10.0, 30_000.0, 15_000.0, 10.0, 20.0, 30.0)]
        rows = loads.LoadRows({"a": {1: 1100}}, {"a": 40})
        overhead = loads.LoggedOverhead(900.0, 800.0, 30_000.0, "a meter")
        self.log(e.LoadsNoted(loads.LoggedHolds({"a": spans}, spans), rows, overhead))
        self.log(e.HourNoted(Hour(int(now_s // 3600), 600, 18_000_000, 29_000, 31_000)))
        self.log(e.CapsTimed({"cpu": CapSpeed(1.0, 2.0)}))
        self.log(e.ActedFor(f"{name}-booked", memory.Preparations([3], [("a", "cpu")])))
        self.log(e.OfferQuoted("a", 500.0))
        self.log(e.ShutdownsFailed({"n49": memory.FailedShutdown(77, "refused")}))
        self.log(e.StraysStepped(250.0))
        self.log(e.SwingsSeen({1: memory.SeenSwing(900, 400)}))
        self.log(e.CatchUpsSet([memory.LoggedCatchUp((name, 1, 0), True, 2e4, 2.5e4, now_s)]))
        until = self.at + timedelta(hours=1)
        self.log(e.MaintenanceSet(MaintenanceRecord(until, "operator")), "operator")
        self.log(e.MaintenanceOver(self.ledger.state.maintenance))

    def _answer(self, name, **terms):
        self.at += timedelta(hours=1)
        request = EventRequest(name, 10, 20, drop_mw=0.01, **terms)
        event = EventRecord(request, request.start or self.at, 30_000.0, "grid", 20_000.0)
        self.log(e.EventAnswered(event), "grid")
        return name

    def _trace(self, name, seconds, power_w, closed=True):
        draws_w = [power_w if s > 4 else 30_000.0 for s in seconds]
        points = [Point(float(s), w, 0.0, 0.8, w - 99, w + 99) for s, w in enumerate(draws_w)]
        self.at += timedelta(seconds=len(points))
        self.log(e.EventWatched(name, points, {1: 6.5}, 0.5, False, closed))

    def _add_jobs(self, name):
        job = self._start(f"{name}-running", API_JOB)
        self.log(e.JobLeaving(job.number, job.token, "moved"), "operator")
        self.log(e.JobStaying(job.number, job.token))
        self._save(job)
        self.log(e.CopiesMoved([Relocation(ShardKey(job.number, 7, 0), ("s0", "s2"))]))
        job = self._start(f"{name}-leaving", EXIT_JOB)
        self.log(e.JobLeaving(job.number, job.token, "moved", "b"), "operator")
        job = self._start(f"{name}-parked", API_JOB)
        self.log(e.JobLeaving(job.number, job.token, "parked"))
        self._save(job, held=True)
        self.log(e.JobStopped(job.number, job.token))
        job = self._start(f"{name}-stopping", API_JOB)
        self.log(e.JobStopping(job.number, job.token, "crashed", "queued", "exit 1", True))
        for end, why in (("done", "done"), ("failed", "crashed")):
            job = self._start(f"{name}-{end}", EXIT_JOB)
            self.log(e.JobStopping(job.number, job.token, why, end))
            self.log(e.JobStopped(job.number, job.token))
        self._start(f"{name}-slurm", JobSpec("solver", external=f"slurm:{len(self.records)}"))
        self._start(
            f"{name}-limited", JobSpec("solver", ("solve",), pause="never", time_limit_s=1e8)
        )
        self._submit(f"{name}-queued", API_JOB)
        self.log(e.JobCancelled(self._submit(f"{name}-cancelled", API_JOB).number), "operator")

    def _add_sliced(self, name):
        """One that is measured and has a time limit, and one that fails and keeps its work."""
        spec = JobSpec("solver", ("solve",), least_run=0.1, longest_stall_s=1.5, time_limit_s=1e8)
        job = self._start(f"{name}-sliced", spec, phase_s=0.775)
        sample = StopSample(job.number, StopMeasure(0.1, 0.05, 0.2))
        samples = {stop_kind("cpu", "solver", sliced=True): [sample]}
        self.log(e.StopsMeasured(samples, self.ledger.terms.stops))
        self.log(e.TimeCounted(40.0, [e.TimeLeft(job.number, job.token, 9e7, 30.0)]))
        job = self._start(f"{name}-given-up", API_JOB)
        self._save(job)
        failure = Failure(self.at, job.servers, 3.0, self.at, exit_code=2, cause="no such file")
        self.log(e.JobStopping(job.number, job.token, "crashed", "failed", "exit 2", True, failure))
        self.log(e.JobStopped(job.number, job.token))
        blame = Blame("two jobs failed there", self.at.replace(year=2099), (job.number,))
        self.log(e.ServiceChanged(failure.servers[0], "faulty", blame))

    def _add_found(self, name):
        """Entries of a roll call. None is open, so they must only be read."""
        state, spec = self.ledger.state, JobSpec("solver", ("solve",), servers=2)
        number, token = state.last_job + 1, state.last_token + 1
        servers, terms = (next(self._servers), next(self._servers)), SliceTerms.giving(spec, 0.6)
        self.log(e.JobSubmitted(f"{name}-found", spec), "operator")
        self.log(e.InstanceFound(number, f"{name}-found", spec, token, servers, 1.1, None, terms))
        self.log(e.RankFinished(number, token, 1))
        self.log(e.WentBack(number, token, "its last dump was torn"))
        self.log(e.TokensCleared())

    def _submit(self, name, spec):
        self.log(e.JobSubmitted(name, spec), "operator")
        return self.ledger.job_named[name]

    def _start(self, name, spec, phase_s=0.0):
        job = self._submit(name, spec)
        self.log(e.JobPlaced(job.number, 0, (next(self._servers),), (77,), phase_s))
        return job

    def _save(self, job, held=False):
        self.log(e.JobCheckpointed(job.number, Manifest(7, job.token, 100.0, (SHARD,)), held))


def make_site(out):
    (out / "site.toml").write_text(SITE, "utf-8")
    (out / "inventory.csv").write_text(INVENTORY, "utf-8")
    site = load_site(out / "site.toml")
    expect(out, "site", site)
    return site


def make_log(out, site):
    """The first round is in the snapshot, and the second in the entries after it."""
    history, folder = History(site), out / "controller"
    history.add_round("early")
    genesis.create_logs(site, CLUSTER, {"c0": folder}, encode(history.ledger.state))
    history.records.clear()
    history.add_round("late")
    promised = raft.HardState(term=2, voted_for="c0", boots={"c0": 1 << 32})
    with closing(logdisk.LogDisk(folder)) as disk:
        for index, data in enumerate([b"", *history.records], start=2):
            entry = raft.Entry(index, 2, data)
            disk.write([raft.Write(index, promised, index - 1, None, index, [entry])])
    backups.save(backups.take(folder, history.at), out / "backup")
    expect(out, "ledger", history.ledger.state)


def make_fleet(out):
    """A fleet's snapshot, and then the entries after it. Its file is the same as a site's."""
    ledger, stored, due_s = FleetLedger(FleetState(history=1)), [], NOON.timestamp() + 10
    for name in ("early", "late"):
        stored = [encode(ledger.state)]
        request = EventRequest(name, 10, 20, limit_mw=0.02, start=NOON)
        terms = e.EventAnswered(EventRecord(request, NOON, 30_000.0, "grid", 20_000.0))
        stake = Stake(30_000.0, 75_000.0, (ShareHold(request, due_s, due_s + 20, 0.0),), due_s)
        for change in (
            f.SiteJoined(JoinSite(name, ("127.0.0.1:7443",), "an authority", "wl_test-only")),
            f.SiteTied(name),
            f.SitesHeard({name: SiteFacts(30_000.0, 0.0, 75_000.0, 0)}),
            f.SplitAgreed(name, {name: stake}, terms),
        ):
            stored.append(encode(f.FleetRecord(FORMAT, NOON, "operator", change)))
            ledger.apply(msgpack.decode(stored[-1], type=f.FleetRecord))
    (out / "fleet").write_bytes(msgpack.encode(stored))
    expect(out, "fleet", ledger.state)


def make_relay(out):
    """A reserve that has fired."""
    arm = Arm(7, 1, 49.7, None, [(0.0, 900.0)], 4000.0, 1.0, 30_000.0, 10.0, bytes(8), 0.1)
    terms = [arm], [], bytes([1, 0, 2, 0, 0, 0, 1, 0]), GoodTokens((3,), 1)
    arming = Arming(0, 2, 5, b"a roster", 77, 10.0, *terms)
    kept = KeptArming(arming, ["n00", "n01"], [Trigger(7, 1, 1.0, NOON.timestamp())])
    ArmingFile(out / "relay")._write(kept)
    expect(out, "arming", msgpack.decode((out / "relay/arming").read_bytes(), type=KeptArming))


def make_store(out, site):
    with closing(ShardDisk(out / "store", CLUSTER, Log("s0"))) as disk:
        disk.save_fences([Fence(1, 1, 7), Fence(3, 3, 7)], [], 0)
        disk.save_papers({1: msgpack.encode(JobPaper("early-running", API_JOB, "operator"))})
        disk.save_papers({0: msgpack.encode(InventoryPaper(0, 1, packing.pack(site)))})
        disk.save_testimony({1: LastHeard(2, False, 1, 7, False, 100.0)})
        disk.testimony_file.write()
        for job in (1, 3):
            with closing(Draft(disk)) as draft:
                draft.write(STREAM)
                draft.publish(ShardKey(job, 7, 0), SHARD.digest)


def make_agent(out, site):
    """The folder of a rank that is running, without the ids of this boot and its processes.

    Its links are absolute, so they are only listed.
    """
    spec = JobSpec("solver", ("/bin/sh", "-c", "echo step 1; exec sleep 60"), pause="freeze")
    with tempfile.TemporaryDirectory() as folder:
        runner = ProcessRunner(folder, "n00", JobSettings(cgroups=False))
        start = Start(77, 5, 3, "sleeper", spec, 0, ("127.0.0.1",), number=7, format=FORMAT)
        runner.launch(replace(start, secret="test only", owner=JobOwner("operator", "early")))
        runner.save(8, hold=False)
        while not runner.log(3):
            time.sleep(0.05)
        shutil.copytree(folder, out / "agent", symlinks=True)
        while runner.scan():
            runner.stop("done")
    agent, of_this_boot = out / "agent", {"boot": "", "keeper": [0, 0]}
    for record in (agent / "active/5", agent / "launched.ranks/5-3/private/record.json"):
        fields = json.loads(record.read_text().replace(folder, "FOLDER"))
        record.write_text(json.dumps(fields | of_this_boot))
    AssignmentFile(agent).write(Assignment.of(site, 0))
    links = sorted(path for path in agent.rglob("*") if path.is_symlink())
    targets = {it.relative_to(agent): str(it.readlink().relative_to(folder)) for it in links}
    expect(out, "links", targets)
    for path in (agent / "launched", *links):
        path.unlink()


def make_keys(out, site):
    folder = out / "test-only-keys"
    cluster = ClusterKey(1, CLUSTER, 1, {1: b"test only: this is not a secret."})
    cluster.save(folder / "cluster.key")
    for name in ("c0", "r0", "s1", "n00"):
        cluster.issue(site, roles(site)[name], name).save(folder / name / "node.key")
    tokens = Tokens({hashed("wl_test-only"): Identity("utility", "grid")})
    tokens.save(folder / "tokens.json")
    Profile(("127.0.0.1:7443",), "ca.pem", token="wl_test-only").write(folder / "utility.toml")


def expect(out, name, value):
    (out / "expected" / f"{name}.json").write_text(json.dumps(plain(value)) + "\n")


def main(out):
    (out / "expected").mkdir(parents=True)
    site = make_site(out)
    make_log(out, site)
    make_fleet(out)
    make_relay(out)
    make_store(out, site)
    make_agent(out, site)
    make_keys(out, site)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
