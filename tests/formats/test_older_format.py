"""While the last format is in use, its codec holds back whatever came later."""

import zlib
from datetime import UTC, datetime

import pytest
from msgspec import Struct, msgpack
from msgspec.structs import replace

from tests.daemons.rig import LEASE, REPORT, small_site
from tests.formats.trimmed import take_as_later
from wattlease.ledger import entries
from wattlease.model import api, packing, tasks
from wattlease.model.formats import TooNewError
from wattlease.model.jobs import ExitCheckpoint, JobSpec
from wattlease.model.leases import Grant
from wattlease.model.release import THIS
from wattlease.model.rollout import Rollout

NOON = datetime(2030, 1, 1, 12, tzinfo=UTC)


class Later(Struct, array_like=True, tag=True):
    token: int


@pytest.fixture(autouse=True)
def later_fields(monkeypatch):
    take_as_later(
        monkeypatch,
        JobPlaced="secret",
        ExitCheckpoint="check",
        _Shared="control",
        Ratings="clock_error_s",
    )


def held(value):
    return THIS.as_held_in(5, value)


def test_a_later_field_is_dropped():
    record = entries.Record(5, NOON, "", entries.JobPlaced(1, 2, ("n0",), (3,), secret="s"))
    assert "secret" not in msgpack.decode(THIS.encode(record))[3]


def test_a_later_task_or_reply_is_lost_and_the_rest_arrive():
    task, reply = tasks.ShutDown(1), tasks.Stopped(1, 2)
    assert held(replace(LEASE, tasks=(Later(1), task))).tasks == (task,)
    assert held(replace(REPORT, replies=(reply, Later(1)))).replies == (reply,)
    assert held(Grant(1, tasks=[(0, Later(1)), (1, task)])).tasks == [(1, task)]


@pytest.mark.parametrize(
    "change",
    [
        Later(1),
        entries.SleepChanged(["n0"], "a later word"),
        entries.JobSubmitted(
            "j", JobSpec("w", on_exit=ExitCheckpoint(("*",), ("r",), "A", check=("c",)))
        ),
    ],
)
def test_what_would_change_its_meaning_is_refused(change):
    with pytest.raises(TooNewError):
        THIS.encode(entries.Record(5, NOON, "", change))


@pytest.mark.parametrize(("key", "value"), [("control", Rollout()), ("ramp_mw_per_min", 5.0)])
def test_a_site_that_sets_a_later_key_is_refused(key, value):
    site = small_site()
    assert held(api.ApplySite(0, packing.pack(site), {}))
    with pytest.raises(TooNewError, match=key):
        held(api.ApplySite(0, packing.pack(replace(site, **{key: value})), {}))


def test_a_packed_inventory_has_only_the_old_keys():
    site = small_site()
    packed = held(entries.InventoryChanged(1, packing.pack(site))).packed
    shared = msgpack.decode(zlib.decompress(packed))["shared"]
    keys = site.ratings.__struct_fields__
    assert tuple(shared["ratings"]) == keys[: keys.index("clock_error_s")]
    assert packing.pack(packing.unpack(packed, site)) == packing.pack(site)
