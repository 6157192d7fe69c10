"""A trial is a site on one machine, where jobs need not be kept apart as a real site's must."""

import ipaddress

from wattlease.model.addresses import split
from wattlease.model.site import Site


def is_trial(site: Site) -> bool:
    """No other machine can reach its daemons. Those of a simulated site have no addresses."""
    addresses = [address for each in site.controllers for address in (each.address, each.api)]
    addresses += [each.address for each in site.relays] + [each.address for each in site.stores]
    return all(is_loopback(split(each)[0]) for each in addresses if each)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
