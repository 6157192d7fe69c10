"""Values made of arrays that nobody can write to.

A view of the site is shared by every part of the leader, and may be planned on later or in another
process. Its arrays are read-only, so that a stray write raises where it happens.
"""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

from numpy import ndarray

Value = TypeVar("Value")

_set_flags: Callable[..., None] = ndarray.setflags
"""Its first flag is `write`. To pass that by name would double the time of each call."""


def freeze(value: Value) -> Value:
    """Make it read-only, in place: an array, or the arrays that a tuple or an object holds."""
    if isinstance(value, ndarray):
        _set_flags(value, False)
    elif not isinstance(value, float):
        for part in value if isinstance(value, tuple) else getattr(value, "__dict__", {}).values():
            if type(part) is ndarray:
                _set_flags(part, False)
    return value


def alias(value: Value) -> Value:
    """Another object with the same attributes. This is `copy.copy`, in a fifth of its time."""
    other = object.__new__(type(value))
    vars(other).update(vars(value))
    return other


def thawed(value: Value) -> Value:
    """A copy of an object, with writable copies of its arrays."""
    other = object.__new__(type(value))
    vars(other).update(
        {name: x.copy() if type(x) is ndarray else x for name, x in vars(value).items()}
    )
    return other


def shared(value: Value) -> Value:
    """A frozen copy that costs nothing. The original must call `unshare` before its next write."""
    return freeze(alias(value))


def unshare(value: object, *names: str) -> None:
    """Make these arrays of an object writable, by copying those that a frozen copy shares."""
    attributes = vars(value)
    for name in names:
        if not attributes[name].flags.writeable:
            attributes[name] = attributes[name].copy()


class derived(Generic[Value]):
    """A `cached_property` of a frozen value, whose arrays are read-only too."""

    def __init__(self, work_out: Callable[[Any], Value]) -> None:
        self._work_out, self._name, self.__doc__ = work_out, work_out.__name__, work_out.__doc__

    def __get__(self, owner: object, kind: type | None = None) -> Value:
        if owner is None:
            raise AttributeError(self._name)
        value = owner.__dict__[self._name] = freeze(self._work_out(owner))
        return value
