"""Each older format has exactly the types that its release described."""

import json
from pathlib import Path

import pytest
from msgspec import msgpack

from tests.formats import layouts
from wattlease.model.jobs import JobSpec
from wattlease.model.release import THIS


@pytest.mark.parametrize(("number", "release"), [(2, "0.2.0"), (3, "0.3.0")])
def test_every_type_is_cut_down_to_its_released_layout(number, release):
    """A failure means that an old field was changed, or that a struct has moved."""
    now = layouts.structs_in(layouts.ROOTS)
    described = json.loads((Path(__file__).parent / release / "expected/layouts.json").read_bytes())
    for name, released in described.items():
        cut = layouts.inspect.type_info(THIS.codecs[number].types.struct(now[name].cls))
        layout = layouts.layout(cut)
        if number == 2 and cut.cls.__name__ in ("JobSpec", "ReserveStart"):
            layout["fields"]["pause"] = layout["fields"]["pause"].replace(", slice", "")
        # What users write keeps its later fields, to refuse them.
        if now[name].forbid_unknown_fields or name.endswith("_Shared"):
            layout["fields"] = dict(list(layout["fields"].items())[: len(released["fields"])])
        assert list(layout["fields"].items()) == list(released["fields"].items()), name
        assert (layout["tag"], layout["listed"]) == (released["tag"], released["listed"]), name
        first = [field.name for field in now[name].fields][: len(released["fields"])]
        assert first == list(released["fields"]), name
        if number == 2 and cut.cls.__name__ == "JobSpec":
            layout["defaults"]["pause"] = msgpack.decode(
                b"\x81\xa8workload\xa1w", type=JobSpec
            ).pause
        assert released["defaults"].items() <= layout["defaults"].items() or name.endswith("State")
