"""Moved to `wattlease.ledger.arithmetic`."""

from wattlease.ledger.arithmetic import (
    RECOVERED_SHARE,
    between,
    delivery,
    recovery_s,
    rises,
    time_to_target_s,
)

__all__ = ["RECOVERED_SHARE", "between", "delivery", "recovery_s", "rises", "time_to_target_s"]
