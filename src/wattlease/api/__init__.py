"""The HTTP API, its clients and the web page."""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from wattlease.api.blocking import Client
    from wattlease.api.client import AsyncClient
    from wattlease.api.errors import ApiError
    from wattlease.api.profile import Profile

__all__ = ["ApiError", "AsyncClient", "Client", "Profile"]

_HOMES = {"ApiError": "errors", "AsyncClient": "client", "Client": "blocking", "Profile": "profile"}


def __getattr__(name: str) -> object:
    # On demand, so that whoever needs only a profile or a report does not load the web stack.
    if name not in _HOMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_HOMES[name]}"), name)
