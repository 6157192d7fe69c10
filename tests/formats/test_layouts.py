"""Each older format has exactly the types that its release described."""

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
from wattlease.model.release import THIS


@pytest.mark.parametrize(("number", "release"), [(4, "0.4.0"), (5, "0.5.0")])
def test_every_type_is_cut_down_to_its_released_layout(number, release):
    """A failure means that an old field was changed."""
    now = {it.cls.__name__: it for it in layouts.structs_in(layouts.ROOTS).values()}
    described = json.loads((Path(__file__).parent / release / "expected/layouts.json").read_bytes())
    allowed = layouts_of(number)
    for full_name, released in described.items():
        name = full_name.rpartition(".")[2]
        cut = layouts.inspect.type_info(THIS.codecs[number].types.struct(now[name].cls))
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
    released = json.loads((Path(__file__).parent / "0.5.0/expected/rows.json").read_bytes())
    readings, orders = ([*map(tuple, released[name])] for name in ("readings", "orders"))
    assert (READING_FIELDS[: len(readings)], ORDER_FIELDS[: len(orders)]) == (readings, orders)
    digest = Digest(b"site", 1, 1, 0.0, 0.0, 0, np.zeros(3, READING_FIELDS).tobytes(), [])
    grant = Grant(1, table=np.zeros(3, ORDER_FIELDS).tobytes())
    sent = [msgpack.decode(THIS.codecs[5].encode(it), type=type(it)) for it in (digest, grant)]
    assert len(sent[0].readings) == 3 * np.dtype(readings).itemsize
    assert len(sent[1].table) == 3 * np.dtype(orders).itemsize


@pytest.mark.parametrize("table", ["graces", "seconds", "ceilings"])
def test_a_table_that_no_codec_cuts_down_is_as_released(table):
    released = json.loads((Path(__file__).parent / "0.5.0/expected/rows.json").read_bytes())
    assert plain(layouts.ROWS[table]) == released[table]


def test_checksums_that_daemons_compare_are_as_released():
    """A failure means that a new field has come into one, where it must be left out."""
    folder = Path(__file__).parent / "0.5.0"
    released = json.loads((folder / "expected/checksums.json").read_bytes())
    assert layouts.checksums(load_site(folder / "site.toml")) == released


@pytest.mark.parametrize("number", [4, 5])
def test_an_older_format_has_no_type_or_field_that_its_release_lacked(number):
    path = Path(__file__).parent / f"0.{number}.0/expected/layouts.json"
    released = {name: [*it["fields"]] for name, it in json.loads(path.read_bytes()).items()}
    written = {name: [*fields] for name, fields in layouts_of(number).items()}
    assert written == released


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_all_that_an_earlier_release_stored_has_its_place_in_format_4(release):
    described = json.loads((Path(__file__).parent / release / "expected/layouts.json").read_bytes())
    held = {name.rpartition(".")[2]: [*fields] for name, fields in layouts_of(4).items()}
    for name, released in described.items():
        assert held[name.rpartition(".")[2]][: len(released["fields"])] == [*released["fields"]]
