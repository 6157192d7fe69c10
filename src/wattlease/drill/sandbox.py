"""A local cluster for a test."""

from wattlease_lab.backends.local.sandbox import Sandbox, small_scenario

__all__ = ["Sandbox", "small_scenario"]
