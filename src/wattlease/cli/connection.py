"""How a command reaches the cluster, and what it does with an error."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.terminal import Exit, fail

if TYPE_CHECKING:
    from wattlease.api.errors import ErrorCode
    from wattlease.client.blocking import Client
    from wattlease.security.profile import Profile

DEFAULT_CONFIG = Path("client.toml")
TIMEOUT_S = 5.0

ConfigOption = Annotated[
    Path | None,
    typer.Option(
        "--config",
        envvar="WATTLEASE_CONFIG",
        metavar="FILE",
        show_default=str(DEFAULT_CONFIG),
        help="The client profile: controllers, certificate authority and token.",
    ),
]

_EXIT: "dict[ErrorCode, Exit]" = {
    "invalid": Exit.INVALID,
    "unauthorized": Exit.NOT_ALLOWED,
    "forbidden": Exit.NOT_ALLOWED,
    "not_found": Exit.NOT_FOUND,
    "conflict": Exit.CONFLICT,
    "over_limit": Exit.OVER_LIMIT,
    "rate_limited": Exit.OVER_LIMIT,
    "internal": Exit.FAILED,
    "unavailable": Exit.UNAVAILABLE,
}


def read_profile(config: Path | None) -> "Profile":
    from wattlease.security.profile import Profile

    path = config or DEFAULT_CONFIG
    with _reading():
        if not path.exists():
            fail(
                f"there is no client profile at {path}: name one with --config or "
                "WATTLEASE_CONFIG (`wattlease init` and `wattlease up` write them)"
            )
        return Profile.read(path)


@contextmanager
def connect(
    config: Path | None, *, undecided: str = "", timeout_s: float = TIMEOUT_S
) -> Iterator["Client"]:
    from wattlease.client.blocking import Client

    profile = read_profile(config)
    with _reading():
        client = Client(profile, timeout_s=timeout_s)
    with client, explaining_answers(undecided):
        yield client


@contextmanager
def explaining_answers(undecided: str) -> Iterator[None]:
    """`undecided` says what to do if a change got no answer, and so may have been made."""
    from wattlease.api.errors import ApiError

    try:
        yield
    except ApiError as error:
        advice = f"\n{undecided}" if undecided and error.undecided else ""
        fail(error.message + advice, _EXIT[error.code])


@contextmanager
def _reading() -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError) as error:
        fail(str(error))
