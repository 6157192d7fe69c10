"""The controllers that a store dials: those of its site file, and the log's members."""

from wattlease.model.members import Members
from wattlease.model.site import Site


class KnownControllers:
    def __init__(self, site: Site) -> None:
        self._filed = {each.name: each.address for each in site.controllers}
        self._newest = Members((0, 0), {})
        self._outdated: set[str] = set()

    def hear(self, members: Members) -> None:
        """The file may give another route to a member, so it stands until that member moves."""
        if members.position < self._newest.position:
            return
        for name, address in self._newest.addresses.items():
            if members.addresses.get(name) != address:
                self._outdated.add(name)
        self._newest = members

    @property
    def addresses(self) -> dict[str, str]:
        told = self._newest.addresses
        return told | self._filed | {name: told[name] for name in self._outdated & told.keys()}
