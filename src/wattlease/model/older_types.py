"""This release's types, cut down to what an older format has."""

import operator
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import cache, reduce
from types import UnionType
from typing import Annotated, Any, Literal, Union, get_args, get_origin

from msgspec import NODEFAULT, UNSET, Struct, UnsetType, defstruct, field, structs

from wattlease.model.formats import TooNewError

Layouts = Mapping[str, Mapping[str, Sequence[str]]]
"""By a struct's full name: its fields, each with the words that its literals allow."""
Mend = Callable[[Any], None]
"""Changes a cut-down struct in place, where dropping fields is not enough."""


def short_name(full_name: str) -> str:
    """No two classes share a name, so a struct is still found after it moves to another module."""
    return full_name.rpartition(".")[2]


class OlderTypes:
    """Decoding into one drops the later fields, and fails on a later kind or word.

    A struct that forbids unknown fields holds what a user wrote. Dropping part of that would change
    its meaning, so a later field must be at its default there, and in those named in `strict`.
    """

    def __init__(
        self, layouts: Layouts, mends: Mapping[str, Mend], strict: Collection[str]
    ) -> None:
        self._layouts = {short_name(name): layout for name, layout in layouts.items()}
        self._mends = {short_name(name): mend for name, mend in mends.items()}
        self._strict = {short_name(name) for name in strict}
        self.struct: Callable[[Any], type[Struct]] = cache(self._struct)

    def has(self, kind: Any) -> bool:
        is_struct = isinstance(kind, type) and issubclass(kind, Struct)
        return not is_struct or kind.__name__ in self._layouts

    def _cut(self, kind: Any, words: Sequence[str]) -> Any:
        origin, parts = get_origin(kind), get_args(kind)
        if origin is Annotated:
            return self._cut(parts[0], words)
        if origin is Literal:
            return Literal[tuple(words)]
        if origin in (Union, UnionType):
            return reduce(operator.or_, (self._cut(it, words) for it in parts if self.has(it)))
        if origin is not None:
            return origin[tuple(self._cut(part, words) for part in parts)]
        return self.struct(kind) if isinstance(kind, type) and issubclass(kind, Struct) else kind

    def _struct(self, kind: type[Struct]) -> type[Struct]:
        if not self.has(kind):
            raise TooNewError(kind.__name__)
        config, known = kind.__struct_config__, self._layouts[kind.__name__]
        fields: list[tuple[str, Any, Any]] = []
        later: dict[str, Any] = {}
        for each in structs.fields(kind):
            if each.name in known:
                default = field(default=each.default, default_factory=each.default_factory)  # type: ignore[call-overload]
                fields.append((each.name, self._cut(each.type, known[each.name]), default))
            elif config.forbid_unknown_fields or kind.__name__ in self._strict:
                fields.append((each.name, each.type | UnsetType, UNSET))
                later[each.name] = default_of(each)
        mend = self._mends.get(kind.__name__)
        return defstruct(
            kind.__name__,
            fields,
            namespace={"__post_init__": _finisher(later, mend)} if later or mend else None,
            tag=config.tag,
            array_like=config.array_like,
            omit_defaults=config.omit_defaults,
        )


def default_of(described: structs.FieldInfo) -> Any:
    factory = described.default_factory
    return described.default if factory is NODEFAULT else factory()


def _finisher(later: Mapping[str, Any], mend: Mend | None) -> Mend:
    def finish(value: Struct) -> None:
        if mend is not None:
            mend(value)
        for name, default in later.items():
            if getattr(value, name) not in (UNSET, default):
                raise TooNewError(f"`{name}`")
            setattr(value, name, UNSET)

    return finish
