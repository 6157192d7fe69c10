"""One click is enough, though the leader is busy when it comes."""

import pytest

from tests.api.fakes import canned
from tests.web.browsing import asked, wait_for
from tests.web.test_forms import OUTCOME, open_form, preview
from wattlease.model import api

pytestmark = pytest.mark.full

BUSY = api.Problem("unavailable", "the leader has more requests than it has time for", busy=True)


def test_a_preview_and_an_event_that_get_no_turn_are_sent_again(page, cluster):
    refusals = {api.PreviewEvent: [BUSY, BUSY], api.SubmitEvent: [BUSY]}
    cluster.answer(lambda it: (refusals.get(type(it)) or [canned(it)]).pop())
    open_form(page, cluster)
    preview(page)
    page.click("#send")
    wait_for(page, OUTCOME, "Accepted")
    first, again = asked(cluster, api.SubmitEvent)
    assert first == again and len(asked(cluster, api.PreviewEvent)) == 3
