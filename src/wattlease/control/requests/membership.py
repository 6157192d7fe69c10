"""Adding and removing controllers."""

from wattlease.ledger.entries import Noted
from wattlease.model import addresses, api
from wattlease.model.api import ProblemError
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime
from wattlease.raft import BusyError, Member, Node


def change_members(
    request: api.AddMember | api.RemoveMember, node: Node, site: Site, now: LeaseTime
) -> Noted:
    """Start the change. The client asks again until it is done, and then it is noted."""
    adding = isinstance(request, api.AddMember)
    try:
        if isinstance(request, api.AddMember):
            _check_new(Member(request.name, request.address), node, site)
        if adding == any(member.name == request.name for member in node.members):
            return Noted("member added" if adding else "member removed", request.name)
        if isinstance(request, api.RemoveMember):
            node.remove_member(request.name, now)
        elif node.joining is None or node.joining.name != request.name:
            node.add_member(Member(request.name, request.address), now)
    except ValueError as error:
        raise ProblemError("invalid", str(error)) from None
    except BusyError as error:
        raise ProblemError("unavailable", str(error)) from None
    raise ProblemError("unavailable", f"the change for {request.name} is under way")


def _check_new(new: Member, node: Node, site: Site) -> None:
    addresses.split(new.address)
    daemons = [relay.name for relay in site.relays] + [store.name for store in site.stores]
    if new.name in site.index_of or new.name in daemons:
        raise ValueError(f"{new.name!r} is the name of a server, a relay or a store")
    for member in node.contacts:
        if member != new and (member.name == new.name or member.address == new.address):
            raise ProblemError("conflict", f"{member.name} is at {member.address}: remove it first")
