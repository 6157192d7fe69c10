import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import site
from wattlease.model.cells import parts_of
from wattlease_lab.scenario.cells import CellGenesis, with_stores_for

GENESIS = CellGenesis(with_stores_for(site(30, layout={"halls": 3}), 2), 2)
SITE, (SMALL, LARGE) = GENESIS.site, GENESIS.cells


def test_the_parts_have_every_server_once_and_share_the_ramp_by_their_sizes():
    small, large = parts_of(SITE, [SMALL, LARGE]).values()
    assert (*small.servers, *large.servers) == SITE.servers and len(small.servers) == 10
    assert large.ramp_mw_per_s == pytest.approx(2 * small.ramp_mw_per_s)
    assert small.ramp_mw_per_s + large.ramp_mw_per_s == pytest.approx(SITE.ramp_mw_per_s)


@pytest.mark.parametrize(
    ("small", "message"),
    [
        (replace(SMALL, halls=("0", "1")), "hall '1' must be in exactly one cell"),
        (replace(SMALL, halls=("0", "9")), "there is no hall '9'"),
        (replace(SMALL, stores=SMALL.stores[1:]), "store 'store-0' must be in exactly one cell"),
        (replace(SMALL, planners=()), "needs a hall, a planner and 3 stores"),
    ],
)
def test_a_division_that_cannot_work_is_refused(small, message):
    with pytest.raises(ValueError, match=message):
        parts_of(SITE, [small, LARGE])


def test_a_relay_serves_one_cell():
    first = replace(SITE.servers[0], relays=SITE.servers[-1].relays)
    with pytest.raises(ValueError, match="has servers in two cells"):
        parts_of(replace(SITE, servers=(first, *SITE.servers[1:])), [SMALL, LARGE])


def test_a_setting_that_cells_cannot_keep_yet_is_refused():
    with pytest.raises(ValueError, match="cannot have ramp_mw_per_min yet"):
        parts_of(replace(SITE, ramp_mw_per_min=1.0), [SMALL, LARGE])
