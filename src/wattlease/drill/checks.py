"""Judges a drill's record."""

from wattlease_lab.checks import judge

__all__ = ["judge"]
