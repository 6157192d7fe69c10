"""Shared servers with GPUs, whose throttle does not pulse and cannot spare one tenant."""

from msgspec.structs import replace

from tests.adapters.slurm.fakes import site_with
from wattlease.adapters.common.rules import Rule
from wattlease.adapters.common.sharing import SharedServers, Tenant
from wattlease.model.jobs import Tenants

NODES = [f"g{number}" for number in range(1, 6)]
GANG = Tenant("1", "1", dict.fromkeys(NODES, 0.5), Rule(), 1.0, sliceable=True)


def pauses(tenants, gpus, kept=()):
    site = site_with({}, 0.021)  # Its ramp has room for the slices of two servers.
    types = {kind.name: {"gpus": gpus, "rest_w": 100} for kind in site.server_types if gpus}
    site = replace(site, sections={"devices": {"types": types}})
    shared = SharedServers(site, "slurm:", lambda sliced, _: Tenants(tuple(x.id for x in sliced)))
    before = {part.servers[0]: part.spec for part in shared.parts([GANG], {})}
    parts = shared.parts(tenants, {name: before[name] for name in kept})
    return [part.spec.pause for part in sorted(parts)]


def test_a_gang_that_is_too_large_to_pulse_is_throttled_only_by_clocks():
    assert pauses([GANG], gpus=0) == ["never"] * 5
    assert pauses([GANG], gpus=8) == ["slice"] * 5


def test_a_tenant_whose_gpus_may_only_be_capped_keeps_its_server_so_unless_that_is_promised():
    other = Tenant("2", "2", {"g1": 0.5}, Rule(), 1.0, sliceable=False)
    assert pauses([GANG, other], gpus=8) == ["never", *["slice"] * 4]
    assert pauses([GANG, other._replace(may_use_gpus=False)], gpus=8) == ["slice"] * 5
    assert pauses([GANG, other], gpus=8, kept=["g1"]) == ["slice"] * 5
