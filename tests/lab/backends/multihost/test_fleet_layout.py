"""A fleet's machines file, and the folder that is prepared from it."""

import pytest
from msgspec.structs import replace

from wattlease_lab.backends.local.sandbox import small_fleet
from wattlease_lab.backends.multihost.fleet_layout import FleetLayout, FleetMachine
from wattlease_lab.backends.multihost.fleet_prepared import open_prepared, prepare_fleet
from wattlease_lab.backends.multihost.layout import SpreadError

ALL = (0, 1, 2)
A = FleetMachine("a", "a.example", site=0, controllers=ALL, halls=(0,), fleet_controllers=(0, 1))
B = FleetMachine("b", "b.example", site=0, relays=(0, 1), stores=ALL, halls=(1, 2))
B = replace(B, whole_sites=(1, 2), fleet_controllers=(2,))


def test_clusters_that_share_a_machine_share_no_port(tmp_path):
    prepare_fleet(small_fleet(), FleetLayout((A, B)), 100, tmp_path)
    fleet = open_prepared(tmp_path)
    clusters = [each.site for each in (fleet, *fleet.sites)]
    addresses = [x.address for it in clusters for x in (*it.controllers, *it.relays, *it.stores)]
    addresses += [x.api for it in clusters for x in it.controllers]
    assert len(set(addresses)) == len(addresses) == 6 + 3 * 11
    sharing = [site.plan.sharing["b"] for site in fleet.sites]
    assert [each.agents_before for each in sharing] == [0, 64, 160]
    ports = {int(x.split(":")[1]) for x in addresses if x.startswith("b.")}
    assert ports <= set(range(*sharing[0].daemon_ports))


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"whole_sites": (1,)}, "site 2: number 0 of the controllers is on 0 machines"),
        ({"whole_sites": (1, 2, 3)}, "sites are 0 to 2, and not 3"),
        ({"fleet_controllers": ()}, "fleet's own controllers: number 2 of the controllers"),
        ({"halls": (0, 1, 2)}, "site 0: number 0 of the halls is on 2 machines"),
        ({"name": "a"}, "2 machines are named 'a'"),
    ],
)
def test_a_bad_layout_is_refused_and_writes_nothing(tmp_path, change, cause):
    with pytest.raises(SpreadError, match=cause):
        prepare_fleet(small_fleet(), FleetLayout((A, replace(B, **change))), 100, tmp_path)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("keys", "cause"),
    [({"halls": (0,)}, "give the site"), ({"site": 1, "whole_sites": (1,)}, "given twice")],
)
def test_a_machine_names_each_of_its_sites_once(keys, cause):
    with pytest.raises(ValueError, match=cause):
        FleetMachine("a", "a.example", **keys)
