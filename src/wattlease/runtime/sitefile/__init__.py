"""The site file: TOML as people write it, to a checked `Site` and back."""

from wattlease.runtime.sitefile.document import SiteFileError
from wattlease.runtime.sitefile.reader import SectionCheck, load, load_for_server
from wattlease.runtime.sitefile.tables import section
from wattlease.runtime.sitefile.writer import dumps

__all__ = ["SectionCheck", "SiteFileError", "dumps", "load", "load_for_server", "section"]
