"""The site file's `[openadr]` table."""

import re
from typing import Annotated, Literal

from msgspec import Meta, Struct

from wattlease.config import sitefile
from wattlease.model.jobs import Name
from wattlease.model.site import Site

FINGERPRINT = re.compile(r"([0-9A-Fa-f]{2}[: ]?){10}(([0-9A-Fa-f]{2}[: ]?){22})?")

TargetKind = Literal[
    "groupID",
    "groupName",
    "partyID",
    "resourceID",
    "meterAsset",
    "endDeviceAsset",
    "pnode",
    "aggregatedPnode",
    "serviceDeliveryPoint",
]


class OpenAdrSettings(Struct, frozen=True):
    vtn_url: str
    ven_name: Name
    cert_file: str
    key_file: str
    ca_file: str
    delta_sheds: Literal["positive", "negative"]
    """Which sign of a delta means less load. A wrong guess would do the opposite, so no default."""
    ven_id: Name | None = None
    vtn_fingerprint: str | None = None
    sign_messages: bool = True
    unit: Literal["W", "kW", "MW"] | None = None
    """For a signal that states none."""
    ramp_up_s: Annotated[float, Meta(gt=0, le=86_400)] = 10.0
    """For an event that states none."""
    poll_s: Annotated[float, Meta(ge=0.05, le=3600)] = 1.0
    reply_s: Annotated[float, Meta(ge=0.1, le=300)] = 10.0
    """How long the server may take over one request. Nothing is polled meanwhile."""
    implied_cancel: bool = True
    """An event that the server no longer lists is cancelled, as the profile requires."""
    targets: dict[TargetKind, tuple[Name, ...]] = {}
    """What the grid calls the site, beside its `venID` and its own name."""
    market_contexts: tuple[str, ...] = ()
    """The programs that the site is in. If there are none, any will do."""
    hertz: Annotated[int, Meta(ge=0)] = 50
    voltage: Annotated[int, Meta(gt=0)] = 230


def read(site: Site) -> OpenAdrSettings:
    """Raises `ValueError`, naming the key."""
    settings = sitefile.section(site, "openadr", OpenAdrSettings)
    if settings is None:
        raise ValueError("the site file has no [openadr] table")
    if not settings.vtn_url.startswith("https://"):
        raise ValueError("openadr.vtn_url: it must start with https://, since events cut power")
    if settings.vtn_fingerprint is not None and not FINGERPRINT.fullmatch(settings.vtn_fingerprint):
        raise ValueError(
            "openadr.vtn_fingerprint: give the last 10 bytes of the certificate's SHA-256, or all "
            "32, in hexadecimal"
        )
    return settings
