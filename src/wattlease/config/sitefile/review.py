"""What a site file must say, or should, when it is put into force.

A daemon asks none of this, so that a guard still starts with the file that it has always had.
"""

from pathlib import Path

from wattlease.config.sitefile.document import Document
from wattlease.model.schedulers import schedulers_of, servers_of
from wattlease.model.site import Site

LEAST_SAFE_SHARE = 0.2
"""Of the range from idle to peak. A safe cap under this all but stops a job at each lapse."""
CAPS_AT_ONCE = (
    "the site file does not state shadow, so each server falls to its safe cap as soon as its "
    "guard starts, until it has a lease: write `shadow = true` at the top to start with no "
    "control, or `shadow = false` to start with it"
)


def review(path: Path, site: Site) -> list[str]:
    """Gives warnings, and raises `SiteFileError`. `site` is what the file was read as."""
    document = Document(path)
    for at, kind in enumerate(site.server_types):
        share = (kind.min_cap_w - kind.idle_w) / (kind.peak_w - kind.idle_w)
        if kind.safe_cap_w is None and share < LEAST_SAFE_SHARE:
            raise document.error(
                ("server_types", at, "min_cap_w"),
                f"{kind.name}'s lowest cap leaves {share:.0%} of the range from idle to peak, so a "
                "lapsed lease would all but stop its jobs: state safe_cap_w, the cap that it "
                f"then falls to ({kind.min_cap_w:g} to {kind.peak_w:g} W)",
            )
    for name in schedulers_of(site):
        if not servers_of(site, name):
            raise document.error((name,), f"`servers` leaves [{name}] none of the site's servers")
    types = site.sections.get("devices", {}).get("types", {})
    is_real = any(not own.get("simulated") for own in types.values())
    return [CAPS_AT_ONCE] if is_real and "shadow" not in document.root else []
