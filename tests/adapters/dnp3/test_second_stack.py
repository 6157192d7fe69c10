"""opendnp3 as the master."""

import pytest

from tests.adapters.dnp3.master import COMM_LOST, FLOOR, LIMIT, ONLINE, POWER, TLS, master
from tests.adapters.dnp3.station import station
from tests.adapters.limit_fakes import certify, until
from wattlease.api.errors import ApiError

pytestmark = [pytest.mark.full, pytest.mark.realtime]


@pytest.mark.parametrize("tls", [False, True])
def test_it_agrees_on_every_kind_of_setpoint_and_on_the_flags(tmp_path, tls):
    certify(tmp_path, "north", "acme")
    with (
        station(tmp_path, **(TLS if tls else {})) as its,
        master(its.port, tmp_path if tls else None) as grid,
    ):
        until(lambda: grid.analogs.get(FLOOR) == (20_000, ONLINE))
        assert grid.analogs[POWER] == (31_900, ONLINE)
        limit_kw = 25_000
        for kind in ("Int16", "Int32", "Float32", "Double64"):
            for select in (False, True):
                limit_kw += 125
                assert grid.set(limit_kw, kind, select) == "SUCCESS"
                assert grid.set(19_999, kind, select) == "OUT_OF_RANGE"
                assert its.cluster.limit_mw() == limit_kw / 1000
        until(lambda: grid.analogs[LIMIT] == (limit_kw, ONLINE) and not grid.binaries[1][0])
        assert grid.lift() == "SUCCESS" and its.cluster.limit_mw() is None
        until(lambda: grid.binaries[1][0])

        its.cluster.error = ApiError("unavailable", "no leader")
        assert grid.set(25_000) == "DOWNSTREAM_FAIL"
        its.now += 2
        until(lambda: grid.analogs[POWER] == (31_900, COMM_LOST))
        its.cluster.error = None
        until(lambda: grid.analogs[POWER] == (31_900, ONLINE))
