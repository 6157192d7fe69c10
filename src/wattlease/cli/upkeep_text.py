"""What `wattlease status` says of refusals, certificates and site files."""

from collections.abc import Iterator
from datetime import timedelta
from typing import TYPE_CHECKING

from wattlease.cli.wording import moment

if TYPE_CHECKING:
    from wattlease.model.views import Status

CERTIFICATE_NOTICE = timedelta(days=60)
AUTHORITY_NOTICE = timedelta(days=365)
"""Longer, since every node and client needs new keys."""


def upkeep_alarms(status: "Status") -> Iterator[str]:
    if refusals := status.refusals:
        yield (
            f"Requests refused in the last hour: {refusals.count}. The last was for event "
            f"{refusals.last_id}, at {moment(refusals.last_at)}."
        )
    checks = {each.name: each.check for each in status.controllers if each.check}
    for name, check in checks.items():
        if check.certificate_ends and check.certificate_ends < status.at + CERTIFICATE_NOTICE:
            yield (
                f"The certificate of {name} is good only until {moment(check.certificate_ends)}: "
                "run `wattlease keys issue`, copy its keys and reload it."
            )
        if check.ignored:
            yield (
                f"The site file of {name} differs from the inventory in force, and is ignored "
                f"({'; '.join(check.ignored)}): see `wattlease site apply` and `site export`."
            )
    ends = [check.authority_ends for check in checks.values() if check.authority_ends]
    if ends and min(ends) < status.at + AUTHORITY_NOTICE:
        yield f"The cluster's certificate authority is good only until {moment(min(ends))}."
