"""What an operator does to put running sites under a fleet."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.security.profile import Profile
from wattlease.security.tokens import new_token
from wattlease_lab.driver.pipe import ClusterError
from wattlease_lab.scenario.fleets import site_name

JOIN_S = 60.0


async def join_sites(fleet: Profile, sites: Sequence[Profile]) -> None:
    """Each profile is an operator's. Raises `ClusterError` if a site cannot join."""
    async with AsyncClient(fleet, timeout_s=JOIN_S) as client:
        await asyncio.gather(
            *(join_site(client, site_name(n), site) for n, site in enumerate(sites))
        )


async def join_site(fleet: AsyncClient, name: str, site: Profile) -> None:
    secret = new_token()
    try:
        async with AsyncClient(site, timeout_s=JOIN_S) as operator:
            await operator.create_token("fleet", "fleet", secret)
        await fleet.join_site(name, replace(site, token=secret, token_file=None))
    except ApiError as error:
        raise ClusterError(f"{name} could not join the fleet: {error.message}") from error
