"""The last format as if it lacked some things, which then stand for whatever a release adds."""

from wattlease.model import older_format
from wattlease.model.formats import FIRST_ROLLING_FORMAT
from wattlease.model.leases import READING_FIELDS
from wattlease.model.older_types import short_name
from wattlease.model.release import THIS


def take_as_later(monkeypatch, **first_later):
    """Each keyword names a struct, and the field from which the last format is to lack it."""
    layouts = older_format.layouts_of(FIRST_ROLLING_FORMAT)
    for name, fields in layouts.items():
        if first := first_later.pop(short_name(name), None):
            layouts[name] = dict([*fields.items()][: [*fields].index(first)])
    assert not first_later
    monkeypatch.setattr(older_format, "layouts_of", lambda _: layouts)
    trimmed = older_format.OlderFormat(FIRST_ROLLING_FORMAT, len(READING_FIELDS))
    monkeypatch.setitem(vars(THIS.codecs[FIRST_ROLLING_FORMAT]), "types", trimmed.types)
