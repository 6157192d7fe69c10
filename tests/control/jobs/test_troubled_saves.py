"""One job's slow or failing saves cost no other job, and no promise."""

from tests.control.jobs.test_checkpoint_turns import checkpoints, site
from tests.control.jobs.test_failures import afflict
from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.ports import DeviceError
from wattlease_lab.scenario.schema import JobGroup


def fail_over(live):
    leader = live.cluster.leader()
    leader.kill()
    leader.revive()
    live.wait(5)


def firm_mw(live):
    return live.ask(api.GetOffer()).firm[-1].firm_mw


def test_a_checkpoint_that_was_asked_for_is_taken_by_the_next_leader():
    live = LiveSite(2, jobs=(JobGroup("work", 1, pause_s=10, checkpoint_every_s=1e6),))
    before = live.ask(api.CheckpointJob("job-1")).checkpoint
    fail_over(live)
    live.wait(25)
    after = live.ask(api.GetJob("job-1")).checkpoint
    live.wait(25)
    assert before != after == live.ask(api.GetJob("job-1")).checkpoint


def test_jobs_whose_saves_fail_back_no_offer_until_they_save_again():
    live = LiveSite(6, jobs=(JobGroup("work", 6, checkpoint_every_s=1e6),))
    whole_mw = firm_mw(live)
    afflict(live, "failed_save", range(3))
    for job in live.cluster.genesis.running[:3]:
        live.ask(api.CheckpointJob(job.id))
    live.wait(10)
    fail_over(live)
    assert firm_mw(live) < whole_mw - 0.002
    afflict(live, "failed_save", range(3), begins=False)
    live.wait(60)
    assert firm_mw(live) > whole_mw - 0.0005


def test_a_large_job_that_waits_to_move_holds_up_no_promised_parking():
    jobs = (
        JobGroup("work", 1, checkpoint_gb=40, pause_s=3000),
        JobGroup("work", 5, checkpoint_gb=1),
    )
    live = LiveSite(7, jobs=jobs, layout={"storage_gb_per_s": 10})
    large = max(live.cluster.genesis.running, key=lambda job: job.spec.checkpoint_gb)
    paused, parked = (live.event(f"{s}", s, drop_mw=99).feasible_mw for s in (20, 200))
    assert parked > paused + 0.002
    assert live.event("e", 200, 10, drop_mw=parked - (parked - paused) / 5).result == "accepted"
    live.ask(api.DrainNode(live.cluster.site.servers[large.servers[0]].name))
    live.wait(5)
    assert live.state(large.id) == "leaving"
    live.wait(215)
    assert live.ask(api.GetEvent("e")).verdict == "kept"


def test_a_leaving_job_whose_save_has_failed_no_longer_has_the_storage_to_itself():
    world, cluster, clients = site(5, JobGroup("work", 4, checkpoint_every_s=2), 200)
    bad = cluster.genesis.running[0]
    cluster.servers[bad.servers[0]].files.afflict("failed_save", True)
    clients.ask(api.MoveJob(bad.id))
    world.run_for(2)
    cluster.servers[bad.servers[0]].files.afflict("failed_save", False)
    cluster.agents[bad.servers[0]].hardware.snapshot = lambda _: None
    world.run_for(4)
    before = checkpoints(cluster)
    world.run_for(5)
    assert cluster.leader().core.leader.jobs.checkpoints.attempts[bad.number].hold
    assert sum(number > before[job] for job, number in checkpoints(cluster).items()) == 3


def drained_site():
    live = LiveSite(2, jobs=(JobGroup("work", 1, checkpoint_every_s=1e6),))
    server = live.cluster.servers[live.cluster.genesis.running[0].servers[0]]
    return live, server, lambda: live.ask(api.DrainNode(server.name))


def test_no_job_is_stopped_for_a_save_that_the_stores_cannot_take():
    live, server, drain = drained_site()
    saves = []
    server.agent.hardware.save = lambda *order: saves.append(order)
    for store in live.cluster.stores[1:]:
        store.disk.full = True
    live.wait(1)
    drain()
    live.wait(10)
    assert (live.state("job-1"), saves) == ("leaving", [])


def test_a_drain_is_not_begun_again_until_its_job_can_save():
    live, server, drain = drained_site()
    server.files.afflict("failed_save", True)
    drain()
    live.wait(80)
    assert live.state("job-1") == "running"
    server.files.afflict("failed_save", False)
    live.wait(70)
    assert live.ask(api.GetJob("job-1")).servers not in ([], [server.name])


def test_a_drain_moves_the_job_off_a_server_whose_meter_has_failed():
    def no_reading():
        raise DeviceError("the BMC is down")

    live, server, drain = drained_site()
    server.agent.hardware.read_w = no_reading
    live.wait(10)
    assert live.snapshot().draws.blind.any()
    drain()
    live.wait(15)
    assert live.ask(api.GetJob("job-1")).servers not in ([], [server.name])


def test_a_gang_leaves_a_drained_server_for_the_only_spare_one():
    live = LiveSite(4, jobs=(JobGroup("work", 1, nodes=3),))
    drained = live.ask(api.GetJob("job-1")).servers[0]
    live.ask(api.DrainNode(drained))
    live.submit("queued", servers=2)
    live.wait(15)
    job = live.ask(api.GetJob("job-1"))
    assert (job.state, len(job.servers), drained in job.servers) == ("running", 3, False)


def held_by_a_silent_agent():
    live = LiveSite(2, jobs=(JobGroup("work", 1, checkpoint_gb=200, checkpoint_every_s=1e6),))
    agent = live.cluster.agents[live.cluster.genesis.running[0].servers[0]]
    live.ask(api.MoveJob("job-1"))
    live.wait(0.8)
    if not agent.hardware.scan().held or live.state("job-1") != "leaving":
        raise RuntimeError("the job is not held for its move")
    agent.freeze()
    live.wait(65)
    return live, agent


def test_a_job_that_only_a_silent_agent_could_release_is_not_shown_as_working():
    live, agent = held_by_a_silent_agent()
    view = live.ask(api.GetJob("job-1"))
    assert (view.state, view.action) == ("running", "saving") and "stands still" in view.why
    agent.thaw()
    live.wait(10)
    assert live.ask(api.GetJob("job-1")).action != "saving" and not agent.hardware.scan().held


def test_a_rank_that_missed_an_acknowledgement_hears_of_it_before_its_next_save():
    live, server, _ = drained_site()
    hardware, heard = server.agent.hardware, []
    hardware.acknowledge = hardware.catch_up = heard.append
    live.ask(api.CheckpointJob("job-1"))
    live.wait(5)
    heard.clear()
    hardware.save = lambda *_: heard.append("save")
    last = live.ask(api.CheckpointJob("job-1")).checkpoint.number
    live.wait(2)
    assert heard[:2] == [last, "save"]


def test_a_job_on_a_full_disk_backs_no_offer_before_it_has_tried_to_save():
    live = LiveSite(6, jobs=(JobGroup("work", 6, checkpoint_every_s=1e6),))
    whole_mw = firm_mw(live)
    afflict(live, "full_disk", range(3))
    live.wait(10)
    assert firm_mw(live) < whole_mw - 0.002


def test_checkpoints_go_on_when_the_leader_alone_is_cut_off_from_the_stores():
    live = LiveSite(2, jobs=(JobGroup("work", 1, checkpoint_every_s=5),))
    for store in live.cluster.stores:
        live.cluster.network.blocked[live.cluster.leader().name, store.name] = 1
    live.wait(5)
    before = live.ask(api.GetJob("job-1")).checkpoint.number
    live.wait(40)
    assert live.ask(api.GetJob("job-1")).checkpoint.number > before


def test_a_leader_stays_when_no_other_reaches_the_stores_either():
    live = LiveSite(2, jobs=(JobGroup("work", 1),))
    term = live.leader.term
    for store in live.cluster.stores[1:]:
        store.kill()
    live.wait(40)
    assert live.leader.term == term


def test_a_drain_is_called_off_when_the_only_spare_server_is_lost_during_the_save():
    live = LiveSite(2, jobs=(JobGroup("work", 1, pause_s=30, checkpoint_gb=2000),))
    [home] = live.ask(api.GetJob("job-1")).servers
    [spare] = {server.name for server in live.cluster.servers} - {home}
    live.ask(api.DrainNode(home))
    live.wait(1)
    assert live.state("job-1") == "leaving"
    live.cluster.network.cut[spare] += 1
    live.wait(120)
    job = live.ask(api.GetJob("job-1"))
    assert (job.state, job.servers) == ("running", [home])
    live.cluster.network.cut.clear()
    live.wait(120)
    assert live.ask(api.GetJob("job-1")).servers == [spare]


def site_that_lost_a_release():
    """Its one job has a checkpoint in the log, and the leader died before it passed that on."""
    live = LiveSite(2, jobs=(JobGroup("work", 1, checkpoint_every_s=1e6),))
    name = live.ask(api.GetJob("job-1")).servers[0]
    agent = next(each for each in live.cluster.servers if each.name == name).agent
    leader, heard = live.cluster.leader(), []
    agent.hardware.acknowledge = agent.hardware.catch_up = heard.append
    before = live.ask(api.CheckpointJob("job-1")).checkpoint.number
    [job] = leader.core.ledger.state.jobs.values()
    while job.checkpoint.number == before:
        live.wait(0.0001)
    leader.kill()
    leader.revive()
    heard.clear()
    return live, job.checkpoint, heard


def test_a_rank_hears_of_its_checkpoint_from_the_next_leader():
    live, checkpoint, heard = site_that_lost_a_release()
    live.wait(0.1)
    assert not heard
    live.wait(5)
    assert set(heard) == {checkpoint.number}


def test_late_news_of_a_checkpoint_waits_until_it_has_two_copies_again():
    live, checkpoint, heard = site_that_lost_a_release()
    next(x for x in live.cluster.stores if x.name == checkpoint.shards[0].stores[0]).kill()
    live.wait(3)
    assert not heard
    live.wait(40)
    assert set(heard) == {checkpoint.number}
