"""The one error that the server renders and the client raises."""

from typing import Literal

from msgspec import Struct

from wattlease.model.api import ProblemCode

ErrorCode = ProblemCode | Literal["forbidden", "rate_limited", "internal"]

HTTP_STATUS: dict[ErrorCode, int] = {
    "invalid": 400,
    "unauthorized": 401,
    "forbidden": 403,
    "not_found": 404,
    "conflict": 409,
    "over_limit": 413,
    "rate_limited": 429,
    "internal": 500,
    "unavailable": 503,
}


class Error(Struct, frozen=True):
    """`unavailable` and `internal` leave a change undecided. Any other changed nothing."""

    code: ErrorCode
    message: str


class ApiError(Exception):
    def __init__(self, code: ErrorCode, message: str, doubted: bool = False) -> None:
        """`doubted` says that another copy of the change was left undecided."""
        super().__init__(code, message)
        self.code = code
        self.doubted = doubted
        self.message = message

    def __str__(self) -> str:
        return self.message

    @property
    def undecided(self) -> bool:
        """Whether a change may have been made all the same."""
        return self.doubted or self.code in ("unavailable", "internal")


class LaneBusyError(ApiError):
    """The request got no turn in its lane. It is answered with `Retry-After`."""
