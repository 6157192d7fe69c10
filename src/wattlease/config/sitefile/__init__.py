"""The site file: TOML as people write it, to a checked `Site` and back."""

from wattlease.config.sitefile.document import SiteFileError
from wattlease.config.sitefile.reader import SectionCheck, load, load_as_written, load_for_server
from wattlease.config.sitefile.tables import section
from wattlease.config.sitefile.writer import dumps

__all__ = [
    "SectionCheck",
    "SiteFileError",
    "dumps",
    "load",
    "load_as_written",
    "load_for_server",
    "section",
]
