"""A restored log, and the jobs and checkpoints that the history it replaced left behind."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.simulated import SCENARIO, Simulated
from wattlease.ledger.entries import JobStopping, Noted, Record
from wattlease.model import api
from wattlease.model.failures import KEPT_FOR
from wattlease.model.jobs import JobSpec
from wattlease.model.release import THIS
from wattlease.model.views import RollCallView, Status
from wattlease_lab import checks
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.disks import CORRUPT, DiskFaults
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.ownership import OwnershipCheck
from wattlease_lab.backends.simulated.restores import Restorer
from wattlease_lab.scenario.schema import JobGroup

LAYOUT = replace(SCENARIO.site, byte_scale=1e-8)
SPEC = JobSpec("work", pause="freeze", checkpoint="api", checkpoint_gb=5)


class Site(Simulated):
    """Eight servers in two halls, two of them busy, with a backup taken."""

    def __init__(self, ownership=True):
        super().__init__(site=LAYOUT, jobs=(JobGroup("work", 2, checkpoint_gb=5),))
        cluster = self.cluster
        faults = ScenarioFaults(cluster, DiskFaults(cluster, careful=True))
        self._restorer = Restorer(cluster, faults, Clients(cluster))
        if ownership:
            OwnershipCheck(cluster)
        self.old, self.bystander = (job.id for job in cluster.genesis.running)
        self.back_up()

    def back_up(self):
        self.backup = self._restorer.back_up()

    def restore(self, wait_s=15):
        self._restorer.restore(self.backup)
        self.world.run_for(wait_s)

    def do(self, request, wait_s=6):
        assert isinstance(answer := self.ask(request), dict), answer
        self.world.run_for(wait_s)

    def job(self, name):
        return self.ask(api.GetJob(name))

    def place(self, name):
        job = self.job(name)
        return job["state"], job["token"], job["servers"], (job["checkpoint"] or {}).get("number")

    def ranks(self):
        found = ((server.name, server.agent.hardware.scan()) for server in self.cluster.servers)
        return {name: (rank.job, rank.token) for name, rank in found if rank}

    def status(self):
        status = self.ask(api.GetStatus())
        msgspec.convert(status, Status)
        return status

    def saves(self, name):
        before = self.place(name)[3] or 0
        self.do(api.CheckpointJob(name), 3)
        return self.place(name)[3] > before

    def crash(self, server):
        self.cluster.plant.crash(self.cluster.site.index_of[server], self.world.now)
        self.cluster.follow_plant()


@pytest.fixture
def site():
    site = Site()
    yield site
    record = checks.DrillRecord(None, site.cluster.history)
    assert [*checks.instances.check(record, None), *checks.progress.check(record, None)] == []


def test_running_jobs_are_adopted_where_they_are_with_their_checkpoints(site):
    was_on = site.job(site.old)["servers"]
    site.do(api.MoveJob(site.old))
    site.do(api.SubmitJob("gang", replace(SPEC, servers=3)))
    site.do(api.SubmitJob("single", SPEC))
    for name in ("second", "third"):
        site.do(api.SubmitJob(name, SPEC))
    names = site.old, site.bystander, "gang", "single", "second", "third"
    assert all(site.saves(name) for name in names) and was_on[0] in site.ranks()
    places, ranks = [site.place(name) for name in names], site.ranks()
    for _ in range(2):
        site.restore()
        assert ([site.place(name) for name in names], site.ranks()) == (places, ranks)
        status = site.status()
        assert (status["roll_call"], status["single_copies"], status["lost_copies"]) == (None, 0, 0)
        assert (site.audit().count("log restored"), site.audit().count("job adopted")) == (1, 5)
    assert all(site.saves(name) for name in names)


def test_no_restored_job_starts_until_every_server_has_reported(site):
    site.do(api.MoveJob(site.old))
    place, ranks = site.place(site.old), site.ranks()
    site.cluster.network.cut[place[2][0]] += 1
    site.restore(30)
    job = site.job(site.old)
    assert (job["state"], "restored" in job["why"], site.ranks()) == ("queued", True, ranks)
    assert site.status()["roll_call"]["names"] == place[2]
    site.cluster.network.cut.clear()
    site.world.run_for(10)
    assert (site.place(site.old), site.ranks(), site.status()["roll_call"]) == (place, ranks, None)


def test_no_checkpoint_is_called_lost_while_a_later_one_may_be_found(site):
    assert site.saves(site.old)
    site.restore(0.1)
    lost = []
    for _ in range(100):
        site.world.run_for(0.05)
        if site.cluster.leader() and isinstance(status := site.ask(api.GetStatus()), dict):
            lost.append(status["lost_copies"])
    assert (set(lost), site.status()["roll_call"]) == ({0}, None)


def test_a_new_job_does_not_wait_for_the_roll_call(site):
    site.cluster.network.cut[site.job(site.old)["servers"][0]] += 1
    site.restore()
    site.do(api.SubmitJob("new", SPEC))
    assert site.status()["roll_call"] and site.saves("new")


@pytest.mark.parametrize("servers", [1, 3])
def test_a_job_whose_server_died_goes_on_from_a_checkpoint_that_the_backup_lacks(site, servers):
    site.do(api.SubmitJob("job", replace(SPEC, servers=servers)))
    if servers == 1:  # Nothing else would know of it.
        site.back_up()
    assert site.saves("job")
    _, token, names, number = site.place("job")
    site.restore(0.1)
    site.crash(names[-1])
    site.world.run_for(25)
    state, new_token, _, new_number = site.place("job")
    assert (state, new_token > token, new_number) == ("running", True, number)


def test_half_of_a_later_checkpoint_is_not_taken_for_one(site):
    site.do(api.SubmitJob("gang", replace(SPEC, servers=2)))
    assert site.saves("gang")
    place, network = site.place("gang"), site.cluster.network
    network.blocked.update((place[2][1], store.name) for store in site.cluster.stores)
    site.do(api.CheckpointJob("gang"), 1)
    numbers = {key.number for store in site.cluster.stores for key, _ in store.disk.blobs}
    assert max(numbers) > place[3]
    site.restore(0.1)
    site.world.run_for(15)
    assert site.place("gang") == place


@pytest.mark.parametrize("acknowledged", [False, True])
def test_a_single_copy_is_salvaged_only_if_there_is_nothing_safer(site, acknowledged):
    (server,), stores, logged = (
        site.job(site.old)["servers"],
        site.cluster.stores,
        site.place(site.old),
    )
    if acknowledged:
        assert site.saves(site.old)
        logged = site.place(site.old)
        lost = next(x for x in stores if any(key.number == logged[3] for key, _ in x.disk.blobs))
        site.cluster.network.cut[lost.name] += 1
    else:
        site.cluster.network.blocked.update((server, store.name) for store in stores[1:])
        site.do(api.CheckpointJob(site.old), 0)
        while all(key.number <= logged[3] for key, _ in stores[0].disk.blobs):
            site.world.run_for(0.01)
    site.restore(0.1)
    site.world.run_for(20)
    assert (site.place(site.old), site.job(site.old)["checkpoint"]["copies"]) == (logged, 2)


def test_a_job_whose_cancellation_no_witness_remembers_can_checkpoint_again():
    site = Site()
    site.do(api.SubmitJob("job", SPEC))
    site.back_up()
    site.do(api.CancelJob("job"), 15)
    for store in site.cluster.stores:
        store.core._witness._heard.clear()  # As when its testimony was damaged.
        store.core._witness._testimony = {}
    site.restore(20)
    assert site.saves("job")


def kept_on(site, job):
    return [store for store in site.cluster.stores for key, _ in store.disk.blobs if key.job == job]


def test_a_checkpoint_with_a_copy_on_a_late_store_wins_over_the_backups(site):
    down = kept_on(site, 1)[0]
    down.kill()
    site.world.run_for(4)
    assert site.saves(site.old)
    place, late = site.place(site.old), next(it for it in kept_on(site, 1) if it is not down)
    late.kill()
    down.revive()
    site.restore(15)
    assert (site.place(site.old), site.status()["roll_call"]) == (place, None)


def test_a_checkpoint_that_lost_a_copy_with_a_disk_wins_over_an_older_one_with_both(site):
    stores = site.cluster.stores
    older = [{it: x for it, x in store.disk.blobs.items() if it[0].job == 1} for store in stores]
    for _ in range(10):
        assert site.saves(site.old)
        place = site.place(site.old)
        holders = [x for x in stores if any(key.number == place[3] for key, _ in x.disk.blobs)]
        if emptied := next((x for x in holders if not older[stores.index(x)]), None):
            break
    site.restore(0.1)
    for store, copies in zip(stores, older, strict=True):
        store.kill()
        store.disk.blobs |= copies
    emptied.disk.blobs, emptied.disk.filed = {}, {}
    for store in stores:
        store.disk.saved = {}
        store.revive()
    site.world.run_for(15)
    assert site.place(site.old) == place


def submit_and_save(site):
    site.do(api.SubmitJob("later", SPEC))
    assert site.saves("later")
    place = site.place("later")
    return place, site.ranks()[place[2][0]][0]


def test_a_job_that_only_the_stores_know_goes_on_from_its_checkpoint(site):
    (_, token, (server,), saved), _ = submit_and_save(site)
    site.restore(0.1)
    site.crash(server)
    site.world.run_for(25)
    state, new_token, _, number = site.place("later")
    assert (state, new_token > token, number) == ("running", True, saved)
    assert (site.audit().count("job found"), site.status()["roll_call"]) == (1, None)


def test_shards_that_nothing_describes_are_kept_and_named_until_their_time_is_up():
    site = Site(ownership=False)
    (_, _, (server,), _), number = submit_and_save(site)
    site.restore(0.1)
    site.crash(server)
    for store in site.cluster.stores:
        store.kill()
        store.disk.filed = {}
        store.revive()
    site.world.run_for(25)
    status = site.status()
    assert (status["roll_call"], status["storage"]["unknown_jobs"]) == (None, [number])
    site.leader.kill()
    site.world.run_for(10)
    assert len(kept_on(site, number)) == 2
    ledger = site.leader.core.ledger
    late = site.world.calendar() + KEPT_FOR
    ledger.apply(THIS.encode(Record(THIS.newest, late, "", Noted("", ""))))
    site.leader.core.leader.copy_manager.audit(0)
    site.world.run_for(2)
    assert (ledger.state.unknown_jobs, kept_on(site, number)) == ([], [])


@pytest.mark.parametrize("store_away", [False, True])
def test_a_job_that_ended_and_left_no_checkpoint_takes_no_servers(site, store_away):
    site.do(api.CancelJob(site.old), 15)
    site.cluster.network.cut.update(["store-0"] * store_away)
    site.restore(20)
    job, status = site.job(site.old), site.status()
    assert (job["state"], "probably ended" in job["why"]) == ("failed", True)
    assert (bool(job["checkpoint"]), status["lost_copies"]) == (store_away, store_away)
    assert (len(site.ranks()), status["roll_call"]) == (1, None)


def test_a_checkpoint_that_repairs_had_moved_to_other_stores_is_not_given_up(site):
    place, stores = site.place(site.old), site.cluster.stores
    key, named = next((k, s) for s in stores for k, _ in s.disk.blobs if k.job == 1)
    holders = [store for store in stores if any(k == key for k, _ in store.disk.blobs)]
    spare = next(store for store in stores if store not in holders)
    for store in stores:
        store.kill()
    spare.disk.blobs |= {copy: it for copy, it in named.disk.blobs.items() if copy[0] == key}
    for store in holders:
        store.disk.blobs = {copy: it for copy, it in store.disk.blobs.items() if copy[0] != key}
    site.restore(0.1)
    site.crash(place[2][0])
    for store in stores:
        store.revive()
    site.world.run_for(25)
    assert (site.place(site.old)[0], site.place(site.old)[3]) == ("running", place[3])


def test_an_instance_that_the_replaced_history_had_superseded_is_stopped(site):
    (server,) = site.job(site.old)["servers"]
    site.cluster.network.cut[server] += 1
    site.world.run_for(8)
    site.do(api.DeclareDead(server), 8)
    site.cluster.history.clear()  # The operator was wrong, so two instances do run.
    place = site.place(site.old)
    site.restore(0.1)
    site.cluster.network.cut.clear()
    site.world.run_for(20)
    assert (site.place(site.old), server in site.ranks()) == (place, False)


def test_a_server_that_was_dead_in_the_backup_must_report_like_any_other(site):
    server = next(each.name for each in site.cluster.servers if each.name not in site.ranks())
    site.cluster.network.cut[server] += 1
    site.world.run_for(8)
    site.do(api.DeclareDead(server), 1)
    site.back_up()
    site.restore()
    assert site.status()["roll_call"]["names"] == [server]
    site.do(api.DeclareDead(server), 2)
    assert site.status()["roll_call"] is None


def test_with_two_stores_away_nothing_is_given_up(site):
    assert site.saves(site.old)
    place, stores = site.place(site.old), site.cluster.stores[:2]
    site.cluster.network.cut.update(store.name for store in stores)
    site.restore(30)
    assert site.status()["roll_call"]["stores"] == [store.name for store in stores]
    del site.cluster.network.cut[stores[0].name]
    site.world.run_for(5)
    assert (site.status()["roll_call"], site.place(site.old)) == (None, place)


def test_with_one_store_emptied_and_one_away_nothing_is_given_up(site):
    assert site.saves(site.old)
    place, (emptied, late) = site.place(site.old), kept_on(site, 1)
    site.restore(0.1)
    site.crash(place[2][0])
    late.kill()
    emptied.kill()
    emptied.disk.blobs, emptied.disk.filed = {}, {}
    emptied.revive()
    site.world.run_for(20)
    assert site.status()["roll_call"]["stores"] == [late.name]
    late.revive()
    site.world.run_for(10)
    assert (site.place(site.old)[0], site.place(site.old)[3]) == ("running", place[3])


def test_a_server_that_is_not_accounted_for_cannot_be_removed():
    live = LiveSite(8, changeable=True)
    cluster, (*rest, unseen) = live.cluster, live.cluster.site.servers
    faults = ScenarioFaults(cluster, DiskFaults(cluster, careful=True))
    restorer = Restorer(cluster, faults, Clients(cluster))
    cluster.network.cut[unseen.name] += 1
    restorer.restore(restorer.back_up())
    live.wait(15)
    assert "not accounted for" in live.apply(servers=tuple(rest)).refusals[0]


def test_a_jobs_token_rises_though_the_backup_is_from_before_two_overrides(site):
    first = site.backup
    for _ in range(2):
        site.back_up()
        site.restore(8)
    site.do(api.MoveJob(site.old))
    _, token, (server,), _ = site.place(site.old)
    site.backup = first
    site.restore(0.1)
    site.crash(server)
    site.world.run_for(25)
    state, new_token, *_ = site.place(site.old)
    assert (state, new_token > token) == ("running", True)


def test_load_that_is_not_yet_adopted_is_capped_for_an_event(site):
    site.do(api.SubmitJob("gang", replace(SPEC, servers=3)))
    site.cluster.network.cut[site.job("gang")["servers"][0]] += 1
    site.restore(25)
    offer = site.ask(api.SubmitEvent(api.EventRequest("probe", 10, 10, 1000)))["feasible_mw"]
    event = site.ask(api.SubmitEvent(api.EventRequest("e", 10, 10, offer)))
    site.world.run_for(12)
    assert sum(site.cluster.plant.draws()) <= 1.03 * event["target_mw"] * 1e6


def test_a_failed_job_that_was_started_again_is_adopted(site):
    leader, job = site.leader.core.leader, site.leader.core.ledger.job_named[site.old]
    leader.decisions.decide(job.number, JobStopping(job.number, job.token, "crashed", "failed"))
    site.world.run_for(3)
    site.back_up()
    site.do(api.RestartJob(site.old))
    assert site.saves(site.old)
    place = site.place(site.old)
    site.restore()
    assert (site.place(site.old), site.status()["roll_call"]) == (place, None)


def test_an_id_that_is_used_again_does_not_cost_the_old_job_its_life(site):
    site.do(api.SubmitJob("job", SPEC))
    (server,), ranks = site.job("job")["servers"], site.ranks()
    site.cluster.network.cut[server] += 1
    site.restore()
    site.do(api.SubmitJob("job", SPEC))
    site.cluster.network.cut.clear()
    site.world.run_for(10)
    assert site.job(f"job.{ranks[server][0]}")["servers"] == [server]
    site.cluster.history.clear()  # The checkers tell jobs apart by their ids.


def test_the_roll_call_waits_for_servers_that_the_backups_inventory_lacks():
    live = LiveSite(8, changeable=True)
    cluster = live.cluster
    faults = ScenarioFaults(cluster, DiskFaults(cluster, careful=True))
    restorer = Restorer(cluster, faults, Clients(cluster))
    restorer.restore(restorer.back_up(), listed=[*cluster.site.index_of, "added-since"])
    live.wait(15)
    assert live.status().roll_call == RollCallView(0, [], [], unlisted=True)
    assert live.apply(ramp_mw_per_s=0.2).applied
    live.wait(10)
    assert live.status().roll_call is None


def test_a_checkpoint_with_no_copy_is_called_lost_however_long_the_roll_call_lasts(site):
    site.cluster.network.cut[site.job(site.bystander)["servers"][0]] += 1
    site.restore(0.1)
    for store in site.cluster.stores:
        store.kill()
        store.disk.blobs = {copy: it for copy, it in store.disk.blobs.items() if copy[0].job != 1}
        store.revive()
    site.world.run_for(20)
    assert site.status()["roll_call"] and site.status()["lost_copies"] == 1


@pytest.mark.parametrize("damaged", [0, 1])
def test_a_copy_that_was_cut_short_does_not_hide_its_intact_twin(site, damaged):
    assert site.saves(site.old)
    logged = site.place(site.old)
    disks = (store.disk for store in site.cluster.stores)
    copies = [(x, copy) for x in disks for copy in x.blobs if copy[0].number == logged[3]]
    disk, copy = copies[damaged]
    disk.blobs[copy] = CORRUPT
    site.restore(0.1)
    site.world.run_for(20)
    assert (site.place(site.old), site.job(site.old)["checkpoint"]["copies"]) == (logged, 2)
