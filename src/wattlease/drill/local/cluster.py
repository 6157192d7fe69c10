"""The options of a local cluster."""

from wattlease_lab.backends.local.cluster import Options

__all__ = ["Options"]
