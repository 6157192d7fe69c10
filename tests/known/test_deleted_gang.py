"""Pods that are deleted are thawed so that they can save, and offers allow only for `turnover`."""

import pytest

from tests.control.jobs.test_shared_servers import amendment, shared_site
from tests.known.marks import known, setting_up


@pytest.mark.virtual
@known("a third of the site's pods are thawed at once, and the offer had set 5% aside")
def test_the_whole_offer_is_kept_while_a_large_gang_of_pods_is_being_deleted():
    with setting_up():
        live = shared_site(0.05)
        event = live.take_offer("all", 5)
        live.wait(8)
        for job in live.cluster.genesis.running[:8]:
            live.ask(amendment(live, job.id, left_alone=("gang",), unsliced_share=1.0))
        live.wait(30)
    assert live.window_mw(event.due, event.end).max() <= 1.03 * event.target_mw
