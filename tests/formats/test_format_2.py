"""While format 2 is in use, everything is written as 0.2.0 reads it."""

import json
import zlib
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pytest
from msgspec import Struct, msgpack
from msgspec.structs import replace

from tests.daemons.rig import LEASE, REPORT, small_site
from wattlease.ledger import entries
from wattlease.model import api, packing, tasks
from wattlease.model.formats import TooNewError
from wattlease.model.jobs import ExitCheckpoint, JobSpec
from wattlease.model.leases import READING_FIELDS, Digest, Grant
from wattlease.model.release import THIS
from wattlease.model.slices import Pattern

RELEASED = json.loads((Path(__file__).parent / "0.2.0/expected/layouts.json").read_bytes())
CODEC = THIS.codecs[2]
NOON = datetime(2030, 1, 1, 12, tzinfo=UTC)


class Later(Struct, array_like=True, tag=True):
    token: int


def held(value):
    return THIS.as_held_in(2, value)


def test_a_later_field_is_dropped():
    record = entries.Record(2, NOON, "", entries.JobPlaced(1, 2, ("n0",), (3,), phase_s=0.5))
    assert "phase_s" not in msgpack.decode(THIS.encode(record))[3]
    assert held(replace(REPORT, stopped_s=1.5)) == REPORT


def test_a_later_task_or_reply_is_lost_and_the_rest_arrive():
    task, reply = tasks.ShutDown(1), tasks.Stopped(1, 2)
    assert held(replace(LEASE, tasks=(Later(1), task))).tasks == (task,)
    assert held(replace(REPORT, replies=(reply, Later(1)))).replies == (reply,)
    assert held(Grant(1, tasks=[(0, Later(1)), (1, task)])).tasks == [(1, task)]


def test_a_digest_has_the_old_rows_and_its_reader_fills_them_up():
    rows = np.zeros(3, READING_FIELDS)
    rows["server"], rows["build"], rows["stopped_s"] = [4, 5, 6], THIS.build, 0.7
    digest = Digest(b"site", 1, 1, 0.0, 0.0, 0, rows.tobytes(), [(4, Later(1))])
    assert len(msgpack.decode(CODEC.encode(digest))[7]) == 3 * 76
    read = np.frombuffer(held(digest).readings, READING_FIELDS)
    assert read[["server", "build", "stopped_s"]].tolist() == [
        (server, THIS.build, -1) for server in (4, 5, 6)
    ]
    assert held(digest).replies == []


def test_a_sliced_job_is_never_paused():
    spec, never = JobSpec("w", pause="slice", least_run=0.1), JobSpec("w", pause="never")
    start = tasks.Start(1, 2, 3, "j", spec, 0, (), pattern=Pattern(2.2, 0.5, 0))
    assert held(start) == replace(start, spec=never, pattern=None)
    assert held(api.SubmitJob("j", spec)).spec == never


@pytest.mark.parametrize(
    "change",
    [
        Later(1),
        entries.SleepChanged(["n0"], "a later word"),
        entries.JobSubmitted(
            "j", JobSpec("w", on_exit=ExitCheckpoint(("*",), ("r",), "A", None, (3,)))
        ),
    ],
)
def test_what_would_change_its_meaning_is_refused(change):
    with pytest.raises(TooNewError):
        THIS.encode(entries.Record(2, NOON, "", change))


def test_a_site_that_sets_a_later_key_is_refused():
    site = small_site()
    slow_clocks = replace(site.ratings, clock_error_s=0.05)
    for later in (replace(site, power_off_s=300), replace(site, ratings=slow_clocks)):
        with pytest.raises(TooNewError):
            held(api.ApplySite(0, packing.pack(later), {}))


def test_a_packed_inventory_has_only_the_old_keys():
    site = small_site()
    packed = held(entries.InventoryChanged(1, packing.pack(site))).packed
    shared = msgpack.decode(zlib.decompress(packed))["shared"]
    assert list(shared["ratings"]) == list(RELEASED["wattlease.model.timing.Ratings"]["fields"])
    assert packing.pack(packing.unpack(packed, site)) == packing.pack(site)
