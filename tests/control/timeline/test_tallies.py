"""The part that goes by server: from arrays of orders and reports, to a tally that can be added."""

import msgspec
import numpy as np
import pytest

from tests.lab.backends.simulated.sites import site
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.readings import READING
from wattlease.control.timeline import watch
from wattlease.control.timeline.tally import ServerTally, confirmations, holdup, merged
from wattlease.control.timeline.watch import DigestRows, OrderBatch, ServerWatch
from wattlease_lab.scenario.genesis import Genesis

SERVERS, TERM, ZERO, OFFSET_S = 4000, 3, 100.0, 40.0
EVERY = np.ones(SERVERS, bool)


@pytest.fixture(scope="module")
def inventory():
    return Inventory(Genesis(site(SERVERS, jobs=())).site, has_switches=False)


def reports(servers, took_s, sequence=8, term=TERM):
    rows = np.zeros(len(servers), READING)
    rows["server"], rows["sequence"], rows["term"] = servers, sequence, term
    rows["heard"] = ZERO + took_s - OFFSET_S
    return DigestRows(ZERO + float(np.max(took_s)) + 1e-3, rows.tobytes(), OFFSET_S)


def watching(inventory, ordered=EVERY):
    its = ServerWatch(inventory, inventory.first_relay, TERM, ZERO)
    its.ordered(OrderBatch(ZERO, ordered, after=7))
    return its


def read(its):
    while not its.is_read:
        its.read_some()
    return its.tally()


def tally_of(inventory, took_s, ordered=EVERY):
    """Infinite for a server that never confirms. Each of the others also renews a second later."""
    its = watching(inventory, ordered)
    for later_s in (0, 1):
        answering = np.argsort(took_s)[: np.isfinite(took_s).sum()]
        for servers in np.array_split(answering, 200):
            its.hear(reports(servers, took_s[servers] + later_s))
    return read(its)


def test_the_shares_are_within_two_percent_and_the_last_are_exact(inventory):
    took_s = np.random.default_rng(1).lognormal(-3, 0.6, SERVERS)
    seen = confirmations(tally_of(inventory, took_s), ordered_s=0.0)
    assert [seen.half_s, seen.most_s] == pytest.approx(np.quantile(took_s, [0.5, 0.9]), rel=0.021)
    assert seen.all_s == pytest.approx(took_s.max(), abs=1e-6)
    slowest = np.argsort(-took_s)[:5]
    assert [x.name for x in seen.last] == [inventory.names[x] for x in slowest]
    assert [x.relay for x in seen.last] == [f"relay-{x}" for x in inventory.first_relay[slowest]]


def test_the_tallies_of_parts_of_a_site_add_up_to_that_of_the_whole(inventory):
    rng = np.random.default_rng(2)
    took_s = np.where(rng.random(SERVERS) < 0.001, np.inf, rng.lognormal(-3, 0.6, SERVERS))
    part = rng.integers(3, size=SERVERS)
    sent = [msgspec.msgpack.encode(tally_of(inventory, took_s, part == n)) for n in range(3)]
    whole = merged([msgspec.msgpack.decode(each, type=ServerTally) for each in sent])
    assert whole.unanswered and whole == tally_of(inventory, took_s)


def test_a_report_of_an_older_order_or_term_confirms_nothing(inventory):
    its, servers = watching(inventory), np.arange(SERVERS)
    its.hear(reports(servers, 0.01, sequence=7))
    its.hear(reports(servers, 0.02, sequence=99, term=TERM - 1))
    assert read(its).unanswered == SERVERS and not its.all_confirmed


def test_a_server_is_timed_from_its_own_first_order(inventory):
    its = watching(inventory, np.arange(SERVERS) == 0)
    its.ordered(OrderBatch(ZERO + 0.5, np.arange(SERVERS) < 2, after=9))
    its.hear(reports([0, 1], 0.1))
    its.hear(reports([0, 1], 0.52, sequence=10))
    tally = read(its)
    assert [x.took_s for x in tally.last] == [0.1, 0.02] and its.all_confirmed
    assert confirmations(tally, ordered_s=2.0).all_s == 2.52


def test_one_step_reads_a_bounded_number_of_rows(inventory):
    its, stale = watching(inventory), reports(np.arange(SERVERS), 0.01, sequence=7)
    digests = watch.MOST_UNREAD_ROWS // SERVERS + 1
    for _ in range(digests):
        its.hear(stale)
    assert its.is_full
    for _ in range(digests * SERVERS // (watch.ROWS_A_STEP + SERVERS)):
        its.read_some()
    assert not (its.is_full or its.is_read)


def test_a_dead_hall_is_not_blamed_on_its_relay(inventory):
    took_s = np.where(inventory.first_relay == 0, np.inf, 0.01)
    assert holdup(tally_of(inventory, took_s), 0.6).cause == "stragglers"


def test_nobody_is_blamed_if_all_confirmed_long_before_the_decision(inventory):
    assert holdup(tally_of(inventory, np.full(SERVERS, 0.01)), 0.6).cause == "rounds"
