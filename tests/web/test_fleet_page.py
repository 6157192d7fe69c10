"""The page of a fleet, in Chromium."""

import pytest
from msgspec.structs import replace

from tests.api.fakes import SITE
from tests.web.browsing import asked, event, script, status_with, text_of, visit, wait_for
from wattlease.model import api

pytestmark = pytest.mark.full


def test_it_shows_the_sites_side_by_side_and_asks_for_nothing_that_only_a_site_has(page, cluster):
    for controller in cluster.controllers:
        controller.is_fleet = True
    sites = [SITE, replace(SITE, site="south", in_reach=False, power_mw=3.1, unreleased=["<b>e"])]
    script(cluster, GetStatus=status_with(event("e"), sites=sites, halls=[], relays=[], stores=[]))
    visit(page, cluster)
    assert "may still shed for <b>e" in wait_for(page, "#sites", "south")
    assert "31.90 MW" in text_of(page, "#sites") and "1 of 2" in text_of(page, "#sites-count")
    assert "1 site silent" in text_of(page, "#alerts")
    assert "the whole fleet" in wait_for(page, "#offer-scope", "baseline")
    assert not any(map(page.is_visible, ("#halls-panel", "#jobs-panel", "#book")))
    assert not asked(cluster, api.GetRacks | api.ListJobs | api.ListNodes)
