"""Adding and removing controllers."""

from collections.abc import Callable

from wattlease.model import addresses, api
from wattlease.model.api import ProblemError
from wattlease.model.timing import LeaseTime
from wattlease.raft import BusyError, Member, Node
from wattlease.replication.entries import Noted

CheckName = Callable[[str], None]
"""Raises `ValueError` if a new member may not have that name."""


def change_members(
    request: api.AddMember | api.RemoveMember,
    node: Node,
    check_name: CheckName,
    note: Callable[[Noted], None],
    now: LeaseTime,
) -> None:
    """Start the change, and note that. It raises until it is done, so the client asks again."""
    try:
        if isinstance(request, api.AddMember):
            _add(Member(request.name, request.address), node, check_name, note, now)
        else:
            _remove(request.name, node, note, now)
    except ValueError as error:
        raise ProblemError("invalid", str(error)) from None
    except BusyError as error:
        raise ProblemError("unavailable", str(error)) from None


def _add(
    new: Member, node: Node, check_name: CheckName, note: Callable[[Noted], None], now: LeaseTime
) -> None:
    _check_new(new, node, check_name)
    if new in node.members:
        return
    if node.joining != new:
        if node.joining and node.joining.name == new.name:  # Its address is being corrected.
            node.remove_member(new.name, now)
        node.add_member(new, now)
        note(Noted("member invited", f"{new.name} at {new.address}"))
    raise BusyError(
        f"the change for {new.name} is under way: it must answer at {new.address}, and copy the log"
    )


def _remove(name: str, node: Node, note: Callable[[Noted], None], now: LeaseTime) -> None:
    if any(member.name == name for member in node.contacts):
        node.remove_member(name, now)
        note(Noted("member removed", name))
    if any(member.name == name for member in node.members):
        raise BusyError(f"the change for {name} is under way")


def _check_new(new: Member, node: Node, check_name: CheckName) -> None:
    addresses.split(new.address)
    check_name(new.name)
    for member in node.contacts:
        corrected = member == node.joining and member.name == new.name
        if (
            member != new
            and not corrected
            and (member.name == new.name or member.address == new.address)
        ):
            raise ProblemError("conflict", f"{member.name} is at {member.address}: remove it first")
