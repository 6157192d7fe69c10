"""The sets of servers that move as one."""

from wattlease.control.groups import Groups


class Units(Groups):
    """The placed jobs."""
