"""Servers that can hold no lease are at their safe cap. `faults.leaseless` writes the evidence."""

from collections.abc import Iterator

from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.record import DrillRecord, LeaseAudit


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    for audit in record.lines(LeaseAudit):
        if audit.over:
            yield Finding(
                "lease",
                f"at {audit.t_s:.2f} s, {audit.over} of {audit.leaseless} servers with no lease "
                f"drew above their safe cap, such as {', '.join(audit.examples)}",
            )
