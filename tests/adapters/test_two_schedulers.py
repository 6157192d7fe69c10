"""Each scheduler has servers of its own, and its adapter leaves the other's alone."""

import pytest
from msgspec.structs import replace

from tests.adapters.kubernetes.fakes import KubeWorld
from tests.adapters.slurm.fakes import DAY_S, World, site_with
from wattlease.adapters.kubernetes.settings import kubernetes_settings
from wattlease.adapters.slurm.rules import slurm_settings
from wattlease.model.schedulers import servers_of
from wattlease.model.site_changes import fixed_settings


def site_of(slurm, kubernetes):
    return replace(site_with({}, 1.0), sections={"slurm": slurm, "kubernetes": kubernetes})


def test_the_table_that_names_no_servers_has_the_rest():
    site = site_of({}, {"servers": "g[4-99]"})
    assert servers_of(site, "kubernetes") == {"g4", "g5"}
    assert servers_of(site, "slurm") == site.index_of.keys() - {"g4", "g5"}


@pytest.mark.parametrize("read", [slurm_settings, kubernetes_settings])
@pytest.mark.parametrize(
    ("tables", "why"),
    [
        (({}, {}), "give one of them `servers`"),
        (({"servers": "g[1-3]"}, {"servers": "g[3-5]"}), "g3 belongs to the other"),
        (({"servers": "g[1-3"}, {}), "slurm.servers: .* bracket"),
    ],
)
def test_a_division_that_is_not_clear_is_refused(read, tables, why):
    with pytest.raises(ValueError, match=why):
        read(site_of(*tables))


def test_controllers_notice_a_file_that_divides_the_servers_otherwise():
    one, other = (fixed_settings(site_of({}, {"servers": x})) for x in ("g4", "g5"))
    assert one != other


def test_slurms_adapter_registers_reports_and_holds_only_its_own_servers():
    world = World(servers="g[1-2]")
    world.slurm.add(1, "g1")
    world.slurm.add(2, "g3")
    world.cluster.book(DAY_S, 60)
    world.run(3)
    assert [view.servers[0] for view in world.cluster.live] == ["g1"]
    assert set(world.cluster.occupied[-1]) == {"g1"} and world.cluster.speakers == {"slurm"}
    assert {node for each in world.slurm.reservations() for node in each.nodes} == {"g1", "g2"}


def test_the_adapter_of_kubernetes_registers_and_reports_only_its_own_servers():
    world = KubeWorld()
    world.site.sections["slurm"] = {"servers": "g[1-2]"}
    world.restart()
    world.add("a", "g1")
    world.add("b", "g3")
    world.run(3)
    assert set(world.specs()) == set(world.cluster.occupied[-1]) == {"g3"}
    assert world.cluster.speakers == {"kubernetes"}
