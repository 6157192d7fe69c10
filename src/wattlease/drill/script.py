"""What a scenario's record is held to."""

from wattlease_lab.driver.script import terms_of

__all__ = ["terms_of"]
