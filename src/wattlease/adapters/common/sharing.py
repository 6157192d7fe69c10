"""Servers that several jobs share, as the cluster is told of them.

Each such server is one job in the ledger, which lists its *tenants*: the scheduler's jobs on it.
Servers that a gang spans have the same `external`, so the leader moves them as one unit.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.adapters.common.lockstep import locksteps
from wattlease.adapters.common.rules import Rule, WorkloadChooser, highest_floor, within_bounds
from wattlease.control import ramp_limit
from wattlease.devices import settings as devices
from wattlease.model.jobs import SHARED, JobSpec, Tenants
from wattlease.model.lever import LEAST_RUN
from wattlease.model.site import Site

SHARE_STEPS = 20
"""An unsliced share is rounded up to a twentieth, so that small changes stay out of the log."""


class JobPart(NamedTuple):
    """Servers of one type in one hall, which are one job to the cluster."""

    servers: tuple[str, ...]
    spec: JobSpec
    teams: tuple[str, ...] = ()
    """Those of its jobs. On a shared server, the one that has most of it comes first."""

    @property
    def team(self) -> str | None:
        """The one that the cluster is told of."""
        return self.teams[0] if self.teams else None


class Tenant(NamedTuple):
    id: str
    gang: str
    """Tenants that have the same must run at the same moments."""
    shares: Mapping[str, float]
    """By server: the most of its draw above idle that may be this tenant's."""
    rule: Rule
    weight: float
    sliceable: bool
    full_speed: bool = False
    team: str = ""
    may_use_gpus: bool = True


Naming = Callable[[list[Tenant], list[Tenant]], Tenants]
"""Says which of a server's tenants are sliced and which are not, in words that its agent knows."""


def pulses_w(site: Site) -> dict[str, float]:
    """By server: how far a slice raises its power. One with GPUs is never sliced."""
    by_type = {kind.name: kind.min_cap_w - kind.idle_w for kind in site.server_types}
    by_type |= {x: 0.0 for x, own in devices.read(site.sections).types.items() if own.gpus}
    return {server.name: by_type[server.type] for server in site.servers}


class SharedServers:
    def __init__(self, site: Site, prefix: str, naming: Naming) -> None:
        self._prefix, self._naming = prefix + SHARED, naming
        self._workloads = WorkloadChooser(site)
        self._type_of = {server.name: server.type for server in site.servers}
        self._pulse_w, self._most_w = pulses_w(site), ramp_limit.largest_pulse_w(site)
        self._most_joined_w = min(self._most_w, ramp_limit.largest_dip_w(site))

    def parts(self, tenants: list[Tenant], kept: Mapping[str, JobSpec]) -> list[JobPart]:
        """One for each server of these tenants, who are given oldest first.

        A promise may count on the servers in `kept`, so they keep their unit and terms. A new
        tenant then costs no more than its own share, left unsliced, which is what it was granted.
        """
        tenants_on: dict[str, list[Tenant]] = defaultdict(list)
        members: dict[str, list[tuple[str, Tenant]]] = defaultdict(list)
        for tenant in tenants:
            for server in filter(self._type_of.__contains__, tenant.shares):
                tenants_on[server].append(tenant)
                members[tenant.gang].append((server, tenant))
        several = ((gang, {x for x, _ in own}) for gang, own in members.items() if len(own) > 1)
        spanning = {gang: servers for gang, servers in several if len(servers) > 1}
        whole = {tenant.gang for tenant in tenants if not tenant.sliceable}
        terms = self._terms(tenants_on, spanning, whole, kept)
        # All of a gang waits for its sliced ranks, so one that is too large would swing as one.
        whole |= {gang for gang, servers in spanning.items() if not self._fits(servers)}
        homes: dict[str, str | None] = dict.fromkeys(whole)
        for gang, own in members.items():
            if len(own) > 1 and gang not in whole:
                homes[gang] = self._home(own, terms, kept)
        parts = (self._part(x, here, terms[x], homes) for x, here in tenants_on.items())
        return sorted(filter(None, parts), key=lambda part: (part.spec.external, part.servers))

    def _home(
        self,
        members: list[tuple[str, Tenant]],
        terms: Mapping[str, JobSpec],
        kept: Mapping[str, JobSpec],
    ) -> str | None:
        """The one unit in which a gang is sliced. At two phases it would never run.

        At first it is the unit that has most of its servers. Once it is being sliced, it leaves its
        unit only for newcomers that give more than would be thawed.
        """
        rules = {tenant.rule for _, tenant in members}
        able = [(at, x) for at, x in members if all(_bears(rule, terms[at]) for rule in rules)]
        sliced = [(at, x) for at, x in able if at in kept and self._is_named(x, kept[at])]
        if sliced:
            able = sliced + [(at, x) for at, x in able if at not in kept]
        gives: dict[tuple[bool, str], float] = defaultdict(float)
        for server, tenant in able:
            spec = terms[server]
            unit = not (spec.tenants and spec.tenants.in_gang), spec.external or ""
            gives[unit] += tenant.shares[server] * (self._pulse_w[server] or 1) if sliced else 1
        # Of equals, the one that has the oldest rank if it is being sliced, or else the first name.
        units = list(gives) if sliced else sorted(gives)
        return max(units, key=gives.__getitem__)[1] if units else None

    def _is_named(self, tenant: Tenant, spec: JobSpec) -> bool:
        """Whether a pause of a server that is registered so would stop this tenant."""
        named = spec.tenants or Tenants()
        is_covered = set(self._naming([tenant], []).sliced) <= set(named.sliced)
        return is_covered and tenant.gang not in named.left_alone

    def _terms(
        self,
        tenants_on: Mapping[str, list[Tenant]],
        spanning: Mapping[str, set[str]],
        whole: set[str],
        kept: Mapping[str, JobSpec],
    ) -> dict[str, JobSpec]:
        """By server: what it has in common with the rest of its unit."""
        terms, kept_in = {}, defaultdict(set)
        for server, spec in kept.items():
            kept_in[spec.external].add(server)
        for name, servers in self._units(tenants_on, spanning).items():
            external = self._prefix + name
            joined = kept_in[external].union(servers) if external in kept_in else set()
            if sum(map(self._pulse_w.__getitem__, joined)) > self._most_joined_w:
                external += "+"  # To join would make a unit that is being sliced too large for it.
            spec = JobSpec("", external=external, tenants=Tenants(in_gang=len(servers) > 1))
            rules = {x.rule for at in servers for x in tenants_on[at] if x.gang not in whole}
            terms.update(dict.fromkeys(servers, _gentlest(spec, rules, self._fits(servers))))
        for server, here in tenants_on.items():
            # Locked clocks cannot spare one tenant's GPUs.
            if not self._pulse_w[server] and any(x.may_use_gpus and x.gang in whole for x in here):
                terms[server] = _gentlest(terms[server], set(), False)
        terms.update(kept)
        for server, here in tenants_on.items():
            if any(tenant.full_speed for tenant in here):
                terms[server] = replace(_gentlest(terms[server], set(), False), full_speed=True)
            # A cap slows all of a server's tenants alike, so the highest floor binds it.
            floors = terms[server].least_speed, *(tenant.rule.least_speed for tenant in here)
            terms[server] = replace(terms[server], least_speed=highest_floor(floors))
        return terms

    def _units(
        self, tenants_on: Mapping[str, list[Tenant]], spanning: Mapping[str, set[str]]
    ) -> dict[str, list[str]]:
        """Each is named for its oldest gang, or else for its only server."""
        name_of: dict[str, str] = {}
        gangs_on: dict[str, list[str]] = defaultdict(list)
        for gang, servers in spanning.items():
            if not self._fits(servers):  # It is only capped, but its servers still swing together.
                name_of = dict.fromkeys(servers, gang) | name_of
        for gang, servers in spanning.items():
            for server in servers.difference(name_of):
                gangs_on[server].append(gang)
        age = {gang: rank for rank, gang in enumerate(spanning)}
        for each in locksteps(gangs_on, self._pulse_w, self._most_w):
            name_of.update(dict.fromkeys(each.servers, min(each.gangs, key=age.__getitem__)))
        units = defaultdict(list)
        for server in tenants_on:
            units[name_of.get(server, f"on-{server}")].append(server)
        return units

    def _fits(self, servers: Iterable[str]) -> bool:
        return sum(map(self._pulse_w.__getitem__, servers)) <= self._most_w

    def _part(
        self, server: str, here: list[Tenant], terms: JobSpec, homes: Mapping[str, str | None]
    ) -> JobPart | None:
        """`homes` has the unit in which each gang is sliced. None if its type has no workload."""
        workload = self._workloads.choose(self._type_of[server], *{x.rule.workload for x in here})
        if workload is None:
            return None
        sliced: list[Tenant] = []
        others: list[Tenant] = []
        for tenant in here:
            in_step = homes.get(tenant.gang, terms.external) == terms.external
            (sliced if in_step and _bears(tenant.rule, terms) else others).append(tenant)
        named = self._naming(sliced, others)
        share = named.unsliced_share + sum(tenant.shares[server] for tenant in others)
        share = min(math.ceil(share * SHARE_STEPS - 1e-9) / SHARE_STEPS, 1.0)
        in_gang = bool(terms.tenants and terms.tenants.in_gang)
        tenants = replace(named, unsliced_share=share, in_gang=in_gang)
        weight = within_bounds(sum(tenant.weight for tenant in here))
        spec = replace(terms, workload=workload, weight=weight, tenants=tenants)
        return JobPart((server,), spec, _teams(server, here))


def _teams(server: str, here: list[Tenant]) -> tuple[str, ...]:
    shares: dict[str, float] = defaultdict(float)
    for tenant in here:
        shares[tenant.team] += tenant.shares[server]
    return tuple(sorted(filter(None, shares), key=lambda team: -shares[team]))


def _gentlest(spec: JobSpec, rules: set[Rule], fits: bool) -> JobSpec:
    """With a share that all these rules allow. With no rule, there is nothing to throttle."""
    if not (rules and fits):
        return replace(spec, pause="never", least_run=None)
    least_run = max(rule.least_run or LEAST_RUN for rule in rules)
    return replace(spec, least_run=None if least_run == LEAST_RUN else least_run)


def _bears(rule: Rule, spec: JobSpec) -> bool:
    return spec.pause == "slice" and (rule.least_run or LEAST_RUN) <= (spec.least_run or LEAST_RUN)
