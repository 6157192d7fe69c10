"""The last format has exactly the types that its release described."""

import json
from pathlib import Path

import numpy as np
import pytest
from msgspec import msgpack

from tests.formats import layouts
from tests.formats.plain import plain
from wattlease.cli.setup import load_site
from wattlease.model.leases import ORDER_FIELDS, READING_FIELDS, Digest, Grant
from wattlease.model.older_format import layouts_of
from wattlease.model.older_types import short_name
from wattlease.model.release import THIS

NEVER_SENT = ("BaselineSync", "LendTime")
"""0.5.0 read these messages only from daemons that were in format 4."""


def expected(release, name):
    return json.loads((Path(__file__).parent / release / f"expected/{name}.json").read_bytes())


def test_every_type_is_cut_down_to_its_released_layout():
    """A failure means that an old field was changed."""
    now = {it.cls.__name__: it for it in layouts.structs_in(layouts.ROOTS).values()}
    allowed = layouts_of(5)
    for full_name, released in expected("0.5.0", "layouts").items():
        if (name := short_name(full_name)) in NEVER_SENT:
            continue
        released["fields"] = {k: v.replace("LendTime, ", "") for k, v in released["fields"].items()}
        cut = layouts.inspect.type_info(THIS.codecs[5].types.struct(now[name].cls))
        layout = layouts.layout(cut)
        # What users write keeps its later fields, to refuse them.
        if now[name].forbid_unknown_fields or name.endswith("_Shared"):
            layout["fields"] = dict(list(layout["fields"].items())[: len(released["fields"])])
        assert list(layout["fields"].items()) == list(released["fields"].items()), name
        assert (layout["tag"], layout["listed"]) == (released["tag"], released["listed"]), name
        first = [field.name for field in now[name].fields][: len(released["fields"])]
        assert first == list(released["fields"]), name
        assert not any(field.required for field in now[name].fields[len(first) :]), name
        for field, words in zip(now[name].fields, allowed[full_name].values(), strict=False):
            assert set(words) <= set(layouts.words(field.type)), name
        if name in ("State", "FleetState"):
            del released["defaults"]["format"]  # A new log begins in the newest.
        assert released["defaults"].items() <= layout["defaults"].items(), name


def test_rows_of_readings_and_orders_are_sent_as_released():
    """A later column goes last, and the codec leaves it out."""
    released = expected("0.5.0", "rows")
    readings, orders = ([*map(tuple, released[name])] for name in ("readings", "orders"))
    assert (READING_FIELDS[: len(readings)], ORDER_FIELDS[: len(orders)]) == (readings, orders)
    digest = Digest(b"site", 1, 1, 0.0, 0.0, 0, np.zeros(3, READING_FIELDS).tobytes(), [])
    grant = Grant(1, table=np.zeros(3, ORDER_FIELDS).tobytes())
    sent = [msgpack.decode(THIS.codecs[5].encode(it), type=type(it)) for it in (digest, grant)]
    assert len(sent[0].readings) == 3 * np.dtype(readings).itemsize
    assert len(sent[1].table) == 3 * np.dtype(orders).itemsize


@pytest.mark.parametrize("table", ["graces", "seconds", "ceilings"])
def test_a_table_that_no_codec_cuts_down_is_as_released(table):
    released = expected("0.5.0", "rows")
    assert plain(layouts.ROWS[table]) == released[table]


def test_checksums_that_daemons_compare_are_as_released():
    """A failure means that a new field has come into one, where it must be left out."""
    folder = Path(__file__).parent / "0.5.0"
    released = expected("0.5.0", "checksums")
    assert layouts.checksums(load_site(folder / "site.toml")) == released


def test_format_5_has_no_type_or_field_that_its_release_lacked():
    released = {name: [*it["fields"]] for name, it in expected("0.5.0", "layouts").items()}
    assert {name: [*fields] for name, fields in layouts_of(5).items()} == released


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
def test_all_that_an_earlier_release_stored_has_its_place_in_format_5(release):
    held = {short_name(name): [*fields] for name, fields in layouts_of(5).items()}
    for name, released in expected(release, "layouts").items():
        assert held[short_name(name)][: len(released["fields"])] == [*released["fields"]]
