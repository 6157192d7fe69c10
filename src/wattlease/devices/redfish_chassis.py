"""Which of a BMC's chassis are one whole server, and nobody else's."""

from wattlease.devices.redfish import Bmc, BmcRefusedError, Resource, same_path
from wattlease.model.ports import DeviceError

_PART_TYPES = ("Card", "Component", "Module", "StorageEnclosure")
_HOUSING_TYPES = ("Enclosure", "Rack", "RackGroup", "Row", "Pod", "Zone")


def own_chassis(bmc: Bmc) -> list[Resource]:
    system = bmc.system()
    named = system.links("Links", "Chassis")
    paths = named or bmc.members("/redfish/v1/Chassis")
    found = [bmc.get(paths[0])] if len(paths) == 1 else _servers_among(bmc, paths)
    if not named:
        found = _holding(bmc, system, found)
    if not found:
        raise DeviceError(f"{bmc.url} has no chassis that is known to hold {system.path}")
    own = [chassis for chassis in found if len(_systems_in(chassis)) <= 1]
    if not own:
        raise DeviceError(f"{bmc.url}{found[0].path} is shared with other servers")
    return own


def _servers_among(bmc: Bmc, paths: list[str]) -> list[Resource]:
    """A GPU or a blade's enclosure can have a limit too, which is not the server's."""
    found, unread = [], None
    for path in paths:
        try:
            found.append(bmc.get(path))
        except BmcRefusedError as error:
            unread = error if error.may_pass else unread
    whole = [chassis for chassis in found if chassis.at("ChassisType") not in _PART_TYPES]
    if servers := [chassis for chassis in whole if chassis.at("ChassisType") not in _HOUSING_TYPES]:
        return servers
    if unread:  # That one may be the server.
        raise unread
    return [chassis for chassis in whole if _systems_in(chassis)]


def _holding(bmc: Bmc, system: Resource, found: list[Resource]) -> list[Resource]:
    """Those that name the system, else one with its id, as on Cray EX, else the only one."""
    naming = [it for it in found if any(same_path(path, system.path) for path in _systems_in(it))]
    unclaimed = [chassis for chassis in found if not _systems_in(chassis)]
    if holding := naming or [chassis for chassis in unclaimed if chassis.id == system.id]:
        return holding
    return unclaimed if len(unclaimed) == 1 and len(bmc.systems()) == 1 else []


def _systems_in(chassis: Resource) -> list[str]:
    return chassis.links("Links", "ComputerSystems")
