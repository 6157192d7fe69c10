"""One machine's share of a cluster's processes."""

from pathlib import Path

from wattlease.security.credentials import Credentials
from wattlease_lab.backends.local.blueprint import Blueprint, Folders, Unit
from wattlease_lab.backends.local.plant_orders import BuildPlant


class MachineFolders(Folders, frozen=True):
    secrets: str

    @property
    def credentials(self) -> Credentials:
        return Credentials(Path(self.secrets))


class MachineBlueprint(Blueprint, frozen=True, dict=True):
    folders: MachineFolders
    own_daemons: list[str]
    first_server: int
    end_server: int

    def units(self) -> list[Unit]:
        servers = range(self.first_server, self.end_server)
        packs = sorted({server // self.agents_per_process for server in servers})
        return [
            *(self.daemons[name] for name in self.own_daemons),
            *(Unit("guard", number) for number in packs),
            *(Unit("agent", number) for number in packs),
        ]

    def pack(self, number: int) -> range:
        whole = super().pack(number)
        return range(max(whole.start, self.first_server), min(whole.stop, self.end_server))

    def agent_host(self, server: int) -> None:
        return None


class BuildHalls(BuildPlant):
    halls: list[str]
    draws_file: str
