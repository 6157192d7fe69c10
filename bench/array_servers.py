"""Arrays that stand in for a scenario's relays, agents and stores, so that a leader runs alone.

They obey at once, and no cap or throttle fails. That is enough to give a leader its usual work,
and is no test of its promises.
"""

import numpy as np

from wattlease.model import leases, tasks
from wattlease.model.copies import Sync, Synced
from wattlease.model.jobs import Shard
from wattlease.model.leases import Digest, Grant, Phase
from wattlease.model.lever import SLOPE_S
from wattlease.model.release import THIS

SHARD = 100, bytes(32)
STORE_BOOT = RELAY_BOOT = 1
SAVE_S = 1.0
TIMED_S = 2.5, 7.5
"""From when and until when a server reports that its new throttle was as rated."""


class ArrayServers:
    def __init__(self, genesis, seed, now=0.0, cold=False):
        """`cold` servers start at their lowest caps, and know nothing of their jobs."""
        self.site = site = genesis.site
        self._rng = rng = np.random.default_rng(seed)
        count, kinds = len(site.servers), [site.type_named[x.type] for x in site.servers]
        self._idle_w, self._least_w = np.array([(x.idle_w, x.min_cap_w) for x in kinds]).T
        self._jobs = np.zeros((4, count))
        self._jobs[2] = 1
        self.rows = rows = np.zeros(count, leases.READING_FIELDS)
        for job in genesis.running:
            load, at = site.workload_named[job.spec.workload], list(job.servers)
            swing = load.swing, load.swing_period_s, rng.random()
            self._jobs[:, at] = np.array([[load.busy_w, *swing]]).T
            rows["token"][at], rows["phase"][at] = job.token, Phase.RUNNING
        rows["server"], rows["session"], rows["version"] = np.arange(count), 1, 1
        rows["cap_w"] = [kind.peak_w for kind in kinds]
        rows["flags"], rows["build"] = leases.LEASED | leases.RUN * (rows["token"] > 0), THIS.build
        rows["want_w"] = self._jobs[0] * rng.normal(1, 0.005, count)
        rows["peak_w"], rows["watched_s"] = rows["want_w"] * (1 + self._jobs[1]), 600
        self._wants_w, self._peak_w = rows["want_w"].copy(), rows["cap_w"].copy()
        if cold:
            rows["cap_w"] = self._least_w
            rows["want_w"] = rows["peak_w"] = rows["watched_s"] = 0
        self._from_w, self._changed_at = rows["cap_w"].copy(), np.full(count, -1e9)
        self._sloped_from_w, self._sloped_at = rows["cap_w"].copy(), np.full(count, -1e9)
        self._throttled_at = np.full(count, -1e9)
        self._renews_at = now + rng.random(count)
        self.cut = np.zeros(count, bool)
        self.relays = [_Relay(self, index, rng.random() / 4) for index in range(len(site.relays))]
        self._relay_named = {relay.name: relay for relay in self.relays}
        self.answers = []
        """From the stores: each with its sender."""
        self.raises = self.expired_raises = 0

    def hear(self, to, message, now):
        if isinstance(message, Grant):
            self._relay_named[to].hear(message, now)
        elif isinstance(message, Sync):
            answer = Synced(message.term, message.request, STORE_BOOT, (), True, THIS.build)
            self.answers.append((to, answer))

    def lapse(self):
        """Those that are cut off cap themselves."""
        self.rows["cap_w"][self.cut] = np.minimum(self.rows["cap_w"], self._least_w)[self.cut]

    def power_w(self, now):
        return float(self.draw_w(np.arange(len(self.rows)), now).sum())

    def draw_w(self, at, now):
        busy_w, swing, period_s, swing_phase = self._jobs[:, at]
        want_w = busy_w * (1 + swing * np.where((now / period_s + swing_phase) % 1 < 0.5, 1, -1))
        level_w, idle_w, least_w = self.rows["cap_w"][at], self._idle_w[at], self._least_w[at]
        cap_w = self._cap_w(at, now)
        left = np.clip(1 - (now - self._sloped_at[at]) / SLOPE_S, 0, 1)
        level_w = level_w - np.maximum(level_w - self._sloped_from_w[at], 0) * left
        share = np.minimum((level_w - idle_w) / (least_w - idle_w), 1)
        # As by a perfect dip, a throttle gives at once what its cap has yet to give.
        cap_w = np.where(share < 1, least_w, cap_w)
        share *= self.rows["flags"][at] & leases.RUN != 0
        return idle_w + share * np.maximum(np.minimum(want_w, cap_w) - idle_w, 0)

    def _cap_w(self, at, now):
        left = np.clip(1 - (now - self._changed_at[at]) / self.site.ratings.cap_settle_s, 0, 1)
        cap_w = np.maximum(self.rows["cap_w"][at], self._least_w[at])
        return cap_w + (self._from_w[at] - cap_w) * left

    def _learn(self, at, now):
        """What its job wants shows once no cap holds a server down."""
        rows, free_s = self.rows, now - self._changed_at[at] - self.site.ratings.cap_check_s
        free = (rows["cap_w"][at] >= self._peak_w[at]) & (free_s > 0)
        at, free_s = at[free], free_s[free]
        rows["want_w"][at] = self._wants_w[at]
        rows["peak_w"][at] = self._wants_w[at] * (1 + self._jobs[1, at])
        rows["watched_s"][at] = np.maximum(rows["watched_s"][at], np.minimum(free_s, 600))

    def report(self, servers, asked, own, now):
        """The rows of those that are asked, or due to renew."""
        at = servers[(asked | (own & (self._renews_at[servers] <= now))) & ~self.cut[servers]]
        renew_s, late_s = self.site.timing.renew_s, now - self._renews_at[at]
        self._renews_at[at] += (late_s >= 0) * (late_s // renew_s + 1) * renew_s
        self.rows["counter"][at] += 1
        self._learn(at, now)
        rows, throttled_s = self.rows[at], now - self._throttled_at[at]
        noise = self._rng.normal(1, self.site.ratings.meter_noise, len(at))
        rows["heard"], rows["speed"] = now, -1
        rows["draw_w"] = self.draw_w(at, now - self.site.ratings.meter_lag_s) * noise
        rows["throttle_s"] = np.where(
            (TIMED_S[0] < throttled_s) & (throttled_s < TIMED_S[1]), 0, -1
        )
        return rows

    def obey(self, servers, table, grant, now):
        term = grant.term
        new = (self.rows["term"][servers] != term) | (
            self.rows["sequence"][servers] < table["sequence"]
        )
        new &= ~self.cut[servers]
        at, table, was = servers[new], table[new], self.rows[servers[new]]
        offered = table["raise_from"] == was["version"]
        rises = offered & (now < grant.stamp + table["raise_s"].astype(float))
        self.raises += int(offered.sum())
        self.expired_raises += int((offered & ~rises).sum())
        cap_w = np.where(rises, table["cap_w"], np.minimum(table["cap_w"], was["cap_w"]))
        run = table["run"] & (was["token"] > 0) & (rises | (was["flags"] & leases.RUN != 0))
        flags = leases.LEASED | leases.RUN * run
        changed = at[(cap_w != was["cap_w"]) | (flags != was["flags"])]
        least_w = self._least_w[at]
        capped = at[np.maximum(cap_w, least_w) != np.maximum(was["cap_w"], least_w)]
        most_w = np.maximum(self._jobs[0, capped] * (1 + self._jobs[1, capped]), 1)
        falls = np.maximum(cap_w, least_w)[np.isin(at, capped)] < most_w
        from_w = self._cap_w(capped, now)
        self._from_w[capped] = np.where(falls, np.minimum(from_w, most_w), from_w)
        self._changed_at[capped] = now
        sloped = at[(cap_w > was["cap_w"]) & (was["cap_w"] < least_w)]
        self._sloped_from_w[sloped], self._sloped_at[sloped] = self.rows["cap_w"][sloped], now
        self._throttled_at[at[(cap_w < least_w) & (was["cap_w"] >= least_w)]] = now
        self.rows["version"][np.union1d(changed, at[rises])] += 1
        self.rows["cap_w"][at], self.rows["flags"][at] = cap_w, flags
        self.rows["term"][at], self.rows["sequence"][at] = term, table["sequence"]

    def do(self, server, task):
        """The reply, if it has one."""
        match task:
            case tasks.Save():
                shard = Shard(*SHARD, task.stores[:2])
                return tasks.Saved(task.token, task.number, shard, (STORE_BOOT,) * 2, 1.0)
            case tasks.Start():
                load = self.site.workload_named[task.spec.workload]
                self._occupy(server, task.token, load.busy_w)
            case tasks.Stop():
                self._occupy(server, 0, 0.0)
                return tasks.Stopped(task.token, task.challenge)
        return None

    def _occupy(self, server, token, busy_w):
        row, self._jobs[:2, server] = self.rows[server], (busy_w, 0)
        row["token"], row["phase"] = token, Phase.RUNNING if token else Phase.EMPTY
        row["want_w"] = row["peak_w"] = busy_w
        row["flags"], row["version"] = leases.LEASED | leases.RUN * bool(token), row["version"] + 1


class _Relay:
    def __init__(self, agents, index, first_s):
        site = agents.site
        self._agents, self.name, self.digest_at = agents, site.relays[index].name, first_s
        self._servers = np.array(site.served_by(index))
        self._own = np.array([site.relays_of(n)[0] == self.name for n in site.served_by(index)])
        self._asked = np.zeros(len(self._own), bool)
        self._term = self._table_number = 0
        self._replies, self._site_digest = [], site.digest
        self.granted_until = None

    def hear(self, grant, now):
        agents = self._agents
        if grant.term < self._term:
            return
        if grant.term > self._term:
            self._term, self._table_number = grant.term, 0
        if grant.roster:
            self._site_digest = grant.roster.site
        if grant.boot == RELAY_BOOT:
            self.granted_until = max(self.granted_until or 0, grant.stamp + grant.grant_s)
        if grant.boot != RELAY_BOOT:
            self.digest_at = now
        elif grant.table is not None and grant.table_number > self._table_number:
            table = np.frombuffer(grant.table, leases.ORDER_FIELDS)
            told = self._own | table["push"]
            agents.obey(self._servers[told], table[told], grant, now)
            self._asked |= table["push"]
            self._table_number = grant.table_number
            self.digest_at = min(self.digest_at, now + agents.site.news_s)
        for server, task in grant.tasks:
            if not agents.cut[server] and (reply := agents.do(server, task)):
                self._replies.append((now + SAVE_S, server, reply))

    def digest(self, now):
        agents = self._agents
        self.digest_at = now + agents.site.timing.relay_s
        rows = agents.report(self._servers, self._asked, self._own, now)
        self._asked[:] = False
        replies = [(server, reply) for at, server, reply in self._replies if at <= now]
        self._replies = self._replies[len(replies) :]
        head = self._site_digest, self._term, RELAY_BOOT, now, now + 60, self._table_number
        return Digest(*head, rows.tobytes(), replies, build=THIS.build)
