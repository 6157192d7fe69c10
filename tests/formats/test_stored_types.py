"""Today's types read whatever 0.6.0 may have stored, and not only the samples of `make.py`."""

import json
from pathlib import Path

from tests.formats.plain import RETIRED
from tests.formats.stored_types import described

RELEASED = json.loads((Path(__file__).parent / "0.6.0/expected/types.json").read_bytes())
UNUSED = "unused"
"""The start of the name of a field that only holds a place in a list."""


def faults(old, new):
    names = list(new["fields"])
    if old["listed"] != new["listed"]:
        yield "it was stored in another shape"
    for place, (name, words) in enumerate(old["fields"].items()):
        if new["listed"] and place < len(names) and not names[place].startswith(UNUSED):
            if names[place] != name:
                yield f"{name} has lost its place to {names[place]}"
        elif not new["listed"] and name not in names and (new["strict"] or name not in RETIRED):
            yield f"{name} is gone"
        if lost := set(words) - set(new["fields"].get(name, words)):
            yield f"{name} no longer takes {sorted(lost)}"
    for name in new["required"]:
        if name not in old["fields"] and not name.startswith(UNUSED):
            yield f"{name} is new, and has no default"


def test_no_stored_struct_has_changed_but_by_fields_with_defaults():
    today = described()
    kept = (name for name in RELEASED if name in today and name != "StopsMeasured")
    assert [(x, fault) for x in kept for fault in faults(RELEASED[x], today[x])] == []


def test_each_way_to_break_a_struct_is_found():
    old = {"listed": False, "strict": False, "fields": {"a": ["x"], "b": []}, "required": []}
    assert [*faults(old, old | {"fields": old["fields"] | {"c": []}})] == []
    for changed in ({"a": ["x"]}, {"a": [], "b": []}):
        assert [*faults(old, old | {"fields": changed})]
    assert [*faults(old, old | {"required": ["c"]})]
    listed = old | {"listed": True}
    assert [*faults(listed, listed | {"fields": {"b": [], "a": ["x"]}})]
