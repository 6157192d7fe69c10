"""A restored log whose inventory is not the one that the site had."""

import pytest
from msgspec.structs import replace

from tests.control.growing import GrowingSite
from tests.control.jobs.test_roll_call import SPEC
from wattlease.cli.site import proposal
from wattlease.model import api, packing
from wattlease.model.relay_pairs import pairs_of
from wattlease.model.site import Workload
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.restores import Restorer


class Grown(GrowingSite):
    """Servers were added after the backup, and no controller's file has them."""

    def __init__(self):
        super().__init__(servers=12, added=2, removed=0)
        cluster = self.cluster
        faults = ScenarioFaults(cluster, DiskFaults(cluster, careful=True))
        self._restorer = Restorer(cluster, faults, Clients(cluster))
        self._backup = self._restorer.back_up()

    def grow(self, site):
        assert self.apply(site).applied
        self.switch(self.added, on=True)
        self.wait(4)

    def restore(self, listed=()):
        self._restorer.restore(self._backup, listed)


def restart(processes):
    for process in processes:
        process.kill()
        process.revive()


@pytest.mark.parametrize("witnesses", ["stores", "relays"])
def test_the_roll_call_waits_by_name_for_servers_that_the_log_lacks(witnesses):
    site = Grown()
    servers = tuple(replace(server, relays=None) for server in site.after.servers)
    site.grow(replace(site.after, servers=servers, relays=site.before.relays))
    site.restore()
    if witnesses == "stores":
        restart(site.cluster.relays)
    else:
        for store in site.cluster.stores:
            store.disk.filed = {}
        restart(site.cluster.stores)
    site.wait(10)
    first, second = sorted(site.added)
    assert site.status().roll_call.missing == [first, second]
    assert site.apply(replace(site.before, ramp_mw_per_s=0.2)).applied
    assert site.ask(api.DeclareDead(first)).service == "dead"
    site.cluster.leader().kill()
    site.wait(8)
    assert site.status().roll_call.missing == [second]
    site.ask(api.DeclareDead(second))
    site.wait(3)
    assert site.status().roll_call is None


def test_the_same_site_file_settles_a_server_that_only_a_controllers_file_has():
    site = Grown()
    site.restore(listed=[*site.before.index_of, "removed-long-ago"])
    site.wait(10)
    assert site.status().roll_call.unlisted
    assert site.apply(site.before).applied
    site.wait(5)
    assert (site.status().roll_call, site.apply(site.before).changes) == (None, [])


def test_servers_that_the_log_lacks_get_back_the_relays_that_were_noted():
    site = Grown()
    pair = tuple(relay.name for relay in site.before.relays[:2])
    noted = dict.fromkeys(site.after.index_of, pair[::-1])
    written = replace(
        site.after, servers=tuple(replace(x, relays=None) for x in site.after.servers)
    )
    in_force = site.ask(api.GetSite())
    expected = noted | pairs_of(packing.unpack(in_force.packed, written))
    assert pairs_of(proposal(written, in_force, noted)[0]) == expected


def power_of_a_booking_after_a_restore_w(earlier_bookings):
    """It is a limit of 21 kW, and needs the jobs on servers that the backup lacks to be frozen."""
    site = Grown()
    limit = api.EventRequest("e", 10, 15, limit_mw=0.021, start=site.world.calendar(170))
    event = site.ask(api.SubmitEvent(limit))
    assert event.result == "accepted", event.reason
    for number in range(earlier_bookings):
        start = site.world.calendar(100 + number)
        harmless = api.EventRequest(f"e{number}", 10, 1, limit_mw=1, start=start)
        assert site.ask(api.SubmitEvent(harmless)).result == "accepted"
    site._backup = site._restorer.back_up()
    servers = tuple(replace(server, relays=None) for server in site.after.servers)
    workloads = *site.after.workloads, Workload("fresh", "new", 6100, 0.45)
    site.grow(replace(site.after, servers=servers, relays=site.before.relays, workloads=workloads))
    for name in "ab":
        site.ask(api.SubmitJob(name, replace(SPEC, pause="freeze", workload="fresh")))
    site.wait(40)
    site.restore()
    site.wait((event.due - site.world.calendar()).total_seconds() + 8)
    return sum(site.cluster.plant.draws())


def test_servers_that_the_backup_lacks_keep_a_booking_that_is_in_their_paths():
    assert power_of_a_booking_after_a_restore_w(earlier_bookings=0) <= 21_000
