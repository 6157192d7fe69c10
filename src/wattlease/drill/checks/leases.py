"""Servers that can hold no lease are at their safe cap. `drill.leaseless` writes the evidence."""

from collections.abc import Iterator

from wattlease.drill.checks.findings import Finding, Terms
from wattlease.drill.record import LeaseAudit, Record


def check(record: Record, terms: Terms) -> Iterator[Finding]:
    for audit in record.lines(LeaseAudit):
        if audit.over:
            yield Finding(
                "lease",
                f"at {audit.t_s:.2f} s, {audit.over} of {audit.leaseless} servers with no lease "
                f"drew above their safe cap, such as {', '.join(audit.examples)}",
            )
