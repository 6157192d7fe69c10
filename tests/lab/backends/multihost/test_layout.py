"""The machines file, and the folder that is prepared from it."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from wattlease_lab.backends.multihost.layout import Machine, MachineLayout, SpreadError, read_toml
from wattlease_lab.backends.multihost.outside import MachineOutage, Outside
from wattlease_lab.backends.multihost.prepared import Prepared, prepare
from wattlease_lab.record import ProcessExit
from wattlease_lab.scenario.genesis import site_of
from wattlease_lab.scenario.schema import load

SCENARIO = load(Path(__file__).parents[4] / "scenarios" / "small.toml")
SITE = site_of(SCENARIO)
A = Machine("a", "a.example", controllers=(0, 1), stores=(0,), halls=(0, 1))
B = Machine("b", "b.example", 9000, controllers=(2,), relays=(0,), stores=(1,))
C = Machine("c", "c.example", relays=(1,), stores=(2,), halls=(2,))
LAYOUT = MachineLayout((A, B, C))


def test_the_site_file_has_each_machines_addresses(tmp_path: Path) -> None:
    prepare(SCENARIO, LAYOUT, 1, tmp_path)
    site = Prepared(tmp_path).site
    assert site.index_of == SITE.index_of
    assert (site.controllers[2].api, site.stores[1].address) == ("b.example:9000", "b.example:9003")
    assert {site.servers[n].host for n in A.servers(site)} == {"a.example"}
    assert [len(machine.servers(site)) for machine in LAYOUT.machines] == [64, 0, 32]


def test_each_of_a_machines_stores_has_its_own_port() -> None:
    site = MachineLayout((A, replace(B, stores=(1, 2)), replace(C, stores=()))).place(SITE)
    assert [store.address for store in site.stores[1:]] == ["b.example:9003", "b.example:9004"]


def test_a_prepared_folder_is_never_overwritten(tmp_path: Path) -> None:
    prepare(SCENARIO, LAYOUT, 1, tmp_path)
    with pytest.raises(SpreadError, match="not empty"):
        prepare(SCENARIO, LAYOUT, 1, tmp_path)


@pytest.mark.parametrize(
    ("machines", "cause"),
    [
        ((A, B), "number 1 of the relays is on 0 machines"),
        ((A, B, replace(C, controllers=(0,))), "number 0 of the controllers is on 2 machines"),
        ((A, B, replace(C, halls=(2, 3))), "halls are 0 to 2, and not 3"),
        ((A, B, replace(C, name="a")), "2 machines are named 'a'"),
        ((replace(A, halls=(0, 2)), B, replace(C, halls=(1,))), "consecutive"),
    ],
)
def test_a_bad_layout_is_refused_and_writes_nothing(
    machines: tuple[Machine, ...], cause: str, tmp_path: Path
) -> None:
    with pytest.raises(SpreadError, match=cause):
        prepare(SCENARIO, MachineLayout(machines), 1, tmp_path)
    assert not list(tmp_path.iterdir())


def test_an_unknown_key_is_named(tmp_path: Path) -> None:
    (tmp_path / "m.toml").write_text('machines = [{ name = "a", host = "a", hall = [0] }]')
    with pytest.raises(SpreadError, match="hall"):
        read_toml(tmp_path / "m.toml", MachineLayout)


def test_only_a_full_disk_under_a_controller_explains_an_exit() -> None:
    outside = Outside(
        (MachineOutage("full_disk", ("b",), 10, 20), MachineOutage("slow_disk", ("a",), 10, 20))
    )
    exits = [("controller-2", 15), ("controller-2", 25), ("store-1", 15), ("controller-0", 15)]
    explained = [outside.explains(ProcessExit(t_s, name, 1), LAYOUT, SITE) for name, t_s in exits]
    assert explained == [True, False, False, False]
