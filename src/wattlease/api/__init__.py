"""The HTTP server, and the public names of its clients."""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from wattlease.api.errors import ApiError
    from wattlease.client.asynchronous import AsyncClient
    from wattlease.client.blocking import Client
    from wattlease.security.enrolment import new_enrolment_token
    from wattlease.security.profile import Profile
    from wattlease.security.tokens import new_token

__all__ = ["ApiError", "AsyncClient", "Client", "Profile", "new_enrolment_token", "new_token"]

_HOMES = {
    "ApiError": "api.errors",
    "AsyncClient": "client.asynchronous",
    "Client": "client.blocking",
    "Profile": "security.profile",
    "new_enrolment_token": "security.enrolment",
    "new_token": "security.tokens",
}


def __getattr__(name: str) -> object:
    # On demand, so that whoever needs only a profile or a report does not load the web stack.
    if name not in _HOMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"wattlease.{_HOMES[name]}"), name)
