"""What a restore still loses."""

from tests.control.jobs.test_restored_promises import BackedUp
from tests.control.jobs.test_roll_call_servers import power_of_a_booking_after_a_restore_w
from tests.known.marks import known, setting_up
from wattlease.control.power.booked_falls import MOST_BOOKINGS
from wattlease.model import api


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


@known("the leader gives no order to a server that its inventory lacks, and no path had room")
def test_a_booking_is_kept_though_it_needs_the_servers_that_the_backup_lacks():
    with setting_up():
        power_w = power_of_a_booking_after_a_restore_w(earlier_bookings=MOST_BOOKINGS)
    assert power_w <= 21_000
