"""A site as the last release can read it, which refuses a key that it does not know."""

from functools import cache
from typing import Any

from msgspec import Struct, structs

from wattlease.model.formats import FIRST_ROLLING_FORMAT
from wattlease.model.older_format import layouts_of
from wattlease.model.older_types import default_of


def lean(value: Any) -> Any:
    """Each struct becomes a dict, without the later fields that are at their defaults."""
    if isinstance(value, tuple):
        return [lean(each) for each in value]
    if not isinstance(value, Struct):
        return value
    later, fields = _later_defaults(type(value)), structs.asdict(value).items()
    return {key: lean(it) for key, it in fields if key not in later or later[key] != it}


@cache
def _later_defaults(kind: type[Struct]) -> dict[str, Any]:
    """The oldest format lists the fields of what it sends. Of other structs, any may be later."""
    first = layouts_of(FIRST_ROLLING_FORMAT).get(f"{kind.__module__}.{kind.__name__}", ())
    return {it.name: default_of(it) for it in structs.fields(kind) if it.name not in first}
