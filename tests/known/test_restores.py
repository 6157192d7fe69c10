"""What a restore still loses."""

from msgspec.structs import replace

from tests.control.jobs.test_restored_promises import BackedUp
from tests.control.jobs.test_roll_call import SPEC
from tests.control.jobs.test_roll_call_servers import Grown
from tests.known.marks import known, require, setting_up
from wattlease.model import api
from wattlease.model.site import Workload


def restore_after_the_stores_missed(live, happen):
    live.back_up()
    for store in live.cluster.stores:
        store.kill()
    happen()
    live.restore(0.1)
    for store in live.cluster.stores:
        store.revive()
    live.wait(30)


@known("only the lost log knew of its end")
def test_an_ended_job_does_not_run_again_though_no_store_saw_it_end():
    live = BackedUp(1, jobs=())
    live.submit("job", 10, pause="never")
    restore_after_the_stores_missed(live, lambda: live.wait(30))
    assert live.state("job") == "failed"


@known("only the lost log knew of the revocation")
def test_a_token_stays_revoked_though_no_store_heard_of_it():
    live = BackedUp(1, jobs=())
    for name in "ab":
        live.ask(api.CreateToken(name=name, role="operator", sha256=name * 64))
    live.wait(3)
    restore_after_the_stores_missed(live, lambda: live.ask(api.RevokeToken("b")))
    access = live.leader.ledger.state.access
    assert "b" * 64 in {*access.doubted, *access.revoked}


@known("the leader gives no order to a server that its inventory lacks")
def test_a_booking_is_kept_though_it_needs_the_servers_that_the_backup_lacks():
    site = Grown()
    limit = api.EventRequest("e", 10, 15, limit_mw=0.021, start=site.world.calendar(170))
    event = site.ask(api.SubmitEvent(limit))
    require(event.result == "accepted", event.reason)
    site._backup = site._restorer.back_up()
    servers = tuple(replace(server, relays=None) for server in site.after.servers)
    workloads = *site.after.workloads, Workload("fresh", "new", 6100, 0.45)
    with setting_up():
        site.grow(
            replace(site.after, servers=servers, relays=site.before.relays, workloads=workloads)
        )
    for name in "ab":
        site.ask(api.SubmitJob(name, replace(SPEC, pause="freeze", workload="fresh")))
    site.wait(40)
    site.restore()
    site.wait((event.due - site.world.calendar()).total_seconds() + 8)
    assert sum(site.cluster.plant.draws()) <= 21_000
