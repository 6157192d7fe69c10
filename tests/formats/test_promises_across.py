"""An event, a reserve and a standing limit, on real daemons of the last release and this one."""

import time
from contextlib import closing
from statistics import mean

import pytest

from tests.formats.installs import NO_HISTORY, RELEASE_0_5, Install, in_history
from tests.formats.loopback import BUSY_W, CONTROLLERS, RELAYS, STORES, Site
from tests.formats.test_upgrades import BASELINE_S, EARLIER, folder, replace, set_up  # noqa: F401
from wattlease.model.release import THIS

pytestmark = [pytest.mark.full, pytest.mark.skipif(not in_history(RELEASE_0_5), reason=NO_HISTORY)]

SERVERS = 6
EVENT_W, LIMIT_W, RESERVE_W = 5700, 5100, 400
WITHIN_S, HOLD_S = 10, 6


class Promises:
    """The last release makes them, and its command line goes on using them."""

    def __init__(self, site, install):
        self._site, self._install, self._firings = site, install, 0
        for name in site.bmcs:
            job = f"--id=on-{name}", "--workload=w", "--pause=never", "sleep", "1800"
            self._do("job", "submit", *job)
        busy_mw = (SERVERS - 0.01) * BUSY_W / 1e6
        site.until("status", lambda it: it["steady"] and it["power_mw"] > busy_mw)
        time.sleep(BASELINE_S)
        self._instances = self._running()
        within = f"--within={WITHIN_S}s"
        self._do("event", "submit", "--id=e", f"--limit={EVENT_W}W", within, "--hold=20m")
        site.until("events/e", lambda it: it["state"] == "holding")
        self._held_from = len(site.samples_w)
        self._do("limit", "book", "--id=l", f"--floor={LIMIT_W}W", within)
        terms = f"--power={RESERVE_W}W", "--until=+15m", within, f"--hold={HOLD_S + 2}s"
        self._do("reserve", "book", "--id=r", *terms)

    def use(self):
        """The reserve is called under the event, and then the limit is set and lifted."""
        site = self._site
        site.until("reserves/r", lambda it: it["state"] == "armed")
        before_w = mean(self._watch(after_s=BASELINE_S, for_s=10))
        self._do("reserve", "call", "r")
        fired_w = self._watch(WITHIN_S, HOLD_S)
        assert max(fired_w) <= before_w - 0.95 * RESERVE_W and mean(fired_w) <= before_w - RESERVE_W
        self._firings += 1
        assert self._verdict(f"events/r.{self._firings}") == "kept"

        site.until("status", lambda it: it["power_mw"] * 1e6 > 1.03 * LIMIT_W)
        self._do("limit", "set", "l", f"{LIMIT_W}W")
        assert_under(self._watch(WITHIN_S, HOLD_S), LIMIT_W)
        self._do("limit", "lift", "l")
        assert self._running() == self._instances

    def end(self):
        assert_under(self._site.samples_w[self._held_from :], EVENT_W)
        self._do("event", "cancel", "e")
        self._do("limit", "cancel", "l")
        assert self._verdict("events/e") == "kept"
        assert self._site.until("standing-limits/l", lambda it: it["final"])["verdict"] == "kept"

    def _do(self, *words):
        self._site.do(self._install, *words)

    def _watch(self, after_s, for_s):
        time.sleep(after_s)
        first = len(self._site.samples_w)
        time.sleep(for_s)
        return self._site.samples_w[first:]

    def _verdict(self, path):
        return self._site.until(path, lambda it: it["verdict"] != "pending")["verdict"]

    def _running(self):
        jobs = [(it["id"], it["state"], it["token"]) for it in self._site.until("jobs")["items"]]
        return jobs, [self._site.rank(name)["keeper"] for name in self._site.bmcs]


def assert_under(samples_w, limit_w):
    assert max(samples_w) <= 1.03 * limit_w and mean(samples_w) <= limit_w


@pytest.mark.parametrize("first", ["controllers", "servers"])
def test_an_upgrade_and_going_back_keep_them_all_and_their_jobs(folder, first):  # noqa: F811
    old, new = Install(folder / "old").put_commit(RELEASE_0_5), Install(folder / "new").put_this()
    with closing(Site(folder, SERVERS)) as site:

        def install_on(names, install, release):
            for name in names:
                assert replace(site, name, install, release)["versions"]["format"] == EARLIER.newest

        early, late = [*CONTROLLERS], [*STORES, *RELAYS, *site.bmcs]
        if first == "servers":
            early, late = late[::-1], early
        set_up(site, old)
        promises = Promises(site, old)

        install_on(early, new, THIS)
        promises.use()
        install_on(late[:-1], new, THIS)
        install_on([*early, *late[:-1]], old, EARLIER)
        promises.use()

        install_on([*early, *late[:-1]], new, THIS)
        replace(site, late[-1], new, THIS)
        site.until("status", lambda it: it["versions"]["format"] == THIS.newest)
        promises.use()
        promises.end()
