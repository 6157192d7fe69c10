from tests.adapters.openadr.book import LOAD_MW
from tests.adapters.openadr.ven import Ven, version
from tests.known.marks import known, require


@known("the log holds no room for an event while another replaces it")
def test_an_event_resumes_though_all_that_the_log_left_was_sold_while_it_was_replaced():
    ven, low = Ven(), version(0, 6, id="low", priority=2)
    high = {"id": "high", "begin_s": 50, "issued_s": 50, "each_s": 550, "priority": 1}
    ven.hears(low)
    require(all(ven.hears(low, version(0, 1, **high), at_s=50).values()), "one got optOut")
    ven.works(at_s=90)
    ven.book.feasible_mw = max(LOAD_MW - mw for _, end_s, mw in ven.owes.values() if end_s > 100)
    assert ven.hears(low, version(1, 1, status="cancelled", **high), at_s=100)["low"]
