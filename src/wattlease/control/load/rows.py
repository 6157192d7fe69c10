"""The table of loads as the log has it: a row for each job in each hall, and for each stray server.

Rows are compared as sorted arrays, since a large site has tens of thousands. A job's key is made
of its number and its hall. A stray server's key is negative.
"""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, sum_by
from wattlease.control.load.table import WARM_UP_S, Home, Jobs, LoadTable, was_sent_away
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.loads import LoadRows

ROWS_AN_ENTRY = 5000
"""About 40 kB. The rest wait for the next round, so that no entry holds up an event's answer."""
CHANGE_SHARE, CHANGE_W = 0.03, 20.0
"""A row is logged again once it is off by both of these together, which meters' noise is not."""


class Keyed(NamedTuple):
    keys: Ints
    watts: Floats


def unlogged(table: LoadTable, logged: LoadRows, inventory: Inventory) -> Keyed:
    """The rows in which the log is behind the table, the largest change first."""
    away = np.array(list(table.away_w), int).reshape(-1, 2)
    present, was = _by_run(_keys(table.number, inventory), table.load_w), _keyed(logged, inventory)
    own_keys = np.append(present.keys, away[:, 0] * inventory.halls + away[:, 1])
    own_w = np.append(present.watts, list(table.away_w.values()))
    keys, row = np.unique(np.append(own_keys, was.keys), return_inverse=True)
    now_w = sum_by(row[: len(own_keys)], own_w, len(keys)).round()
    was_w = sum_by(row[len(own_keys) :], was.watts, len(keys))
    change_w = np.abs(now_w - was_w)
    at = np.flatnonzero(change_w > (CHANGE_SHARE * was_w + CHANGE_W) * (now_w > 0))
    at = at[np.argsort(-change_w[at], kind="stable")]
    return Keyed(keys[at], now_w[at])


def named(keyed: Keyed, inventory: Inventory) -> LoadRows:
    """By names, which outlast a change to the inventory."""
    rows, watts, of_jobs = LoadRows(), keyed.watts.astype(int), keyed.keys >= 0
    jobs, halls = np.divmod(keyed.keys, inventory.halls)
    for hall in np.unique(halls[of_jobs]).tolist():
        own = of_jobs & (halls == hall)
        pairs = zip(jobs[own].tolist(), watts[own].tolist(), strict=True)
        rows.jobs_w[inventory.site.halls[hall]] = dict(pairs)
    for key, stray_w in zip(keyed.keys[~of_jobs].tolist(), watts[~of_jobs].tolist(), strict=True):
        rows.strays_w[inventory.names[-1 - key]] = stray_w
    return rows


def restored(logged: LoadRows, snapshot: SiteSnapshot, jobs: Jobs) -> LoadTable:
    """A new leader's first table. A job's row is shared evenly among its servers in that hall."""
    inventory, allocations = snapshot.inventory, snapshot.allocations
    was, count, number = _keyed(logged, inventory), inventory.count, allocations.number.copy()
    load_w, vacated = np.zeros(count, np.float32), was
    if len(was.keys):
        keys, row = np.unique(np.append(_keys(number, inventory), was.keys), return_inverse=True)
        servers = np.bincount(row[:count], minlength=len(keys))
        load_w[:] = (sum_by(row[count:], was.watts, len(keys)) / servers.clip(1))[row[:count]]
        vacated = Keyed(*(column[servers[row[count:]] == 0] for column in was))
    away_w = _parked_w(snapshot) | _sent_away_w(vacated, inventory, jobs)
    brought_w = {home.job: watts / jobs[home.job].spec.servers for home, watts in away_w.items()}
    moved, warming_until = np.isin(number, list(brought_w)), np.full(count, LONG_AGO)
    load_w[moved] = [brought_w[job] for job in number[moved].tolist()]
    warming_until[moved] = snapshot.now + WARM_UP_S
    return LoadTable(
        number,
        allocations.token.copy(),
        load_w,
        load_w > 0,
        warming_until,
        away_w,
        {},
        np.zeros_like(load_w),
        np.zeros_like(load_w),
    )


def _sent_away_w(vacated: Keyed, inventory: Inventory, jobs: Jobs) -> dict[Home, float]:
    homes = (Home(*divmod(key, inventory.halls)) for key in vacated.keys.tolist())
    rows = zip(homes, vacated.watts.tolist(), strict=True)
    return {home: watts for home, watts in rows if was_sent_away(jobs.get(home.job))}


def _parked_w(snapshot: SiteSnapshot) -> dict[Home, float]:
    """For parked jobs that have no row: their workloads' usual draw, where meters have shown it."""
    inventory, parked_w = snapshot.inventory, {}
    measured = snapshot.profiles.busy_w != snapshot.profiles.declared_w
    for job in snapshot.allocations.interrupted.values():
        server = inventory.site.index_of.get(job.servers[0])
        workload = inventory.workload_index.get(job.spec.workload, -1)
        if job.state == "parked" and server is not None and measured[workload]:
            busy_w = min(snapshot.profiles.busy_w[workload], inventory.peak_w[server])
            home = Home(job.number, int(inventory.hall[server]))
            parked_w[home] = job.spec.servers * float(busy_w - inventory.idle_w[server])
    return parked_w


def _keys(number: Ints, inventory: Inventory) -> Ints:
    """By server: the key of the row that it counts in."""
    of_jobs = number * inventory.halls + inventory.hall
    return np.where(number > 0, of_jobs, -1 - np.arange(inventory.count))


def _by_run(keys: Ints, watts: Floats) -> Keyed:
    """With neighbours of one key added up. A job's servers mostly are, so less is left to sort."""
    firsts = np.append(0, np.flatnonzero(keys[1:] != keys[:-1]) + 1)
    return Keyed(keys[firsts], np.add.reduceat(watts, firsts))


def _keyed(logged: LoadRows, inventory: Inventory) -> Keyed:
    """Without the halls and servers that the inventory no longer has."""
    index_of = inventory.site.index_of
    strays_w = {-1 - index_of[name]: w for name, w in logged.strays_w.items() if name in index_of}
    keys, watts = [np.fromiter(strays_w, int)], [np.fromiter(strays_w.values(), float)]
    for name, jobs_w in logged.jobs_w.items():
        if (hall := inventory.hall_index.get(name)) is not None:
            keys.append(np.fromiter(jobs_w, int) * inventory.halls + hall)
            watts.append(np.fromiter(jobs_w.values(), float))
    return Keyed(np.concatenate(keys), np.concatenate(watts))
