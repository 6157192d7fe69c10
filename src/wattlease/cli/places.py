"""Where an installed daemon looks, unless its command line says otherwise."""

from pathlib import Path

SITE = Path("/etc/wattlease/site.toml")
KEYS = Path("/etc/wattlease/keys")
STATE = Path("/var/lib/wattlease")
WATCHDOG = Path("/run/wattlease/watchdog")
OWN_SITE = "site.toml"
"""In the key folder of a relay or a store that has enrolled."""


def clock_note(watchdog: Path) -> Path:
    """Where a server's processes note their locks on its GPUs' clocks."""
    return watchdog.with_name(f"{watchdog.name}.clocks")
