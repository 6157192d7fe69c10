"""What teams and jobs have lost, and setting a team's terms, at a phone's size too."""

import pytest
from msgspec.structs import replace

from tests.api.fakes import JOB, TEAM
from tests.web.browsing import asked, script, visit, wait_for
from tests.web.test_finding import PHONE
from wattlease.model import api, views

pytestmark = pytest.mark.full


def test_a_reader_sees_the_losses_and_can_change_nothing(page, cluster):
    script(cluster, ListJobs=views.Page([replace(JOB, team="vision", lost_s=95.2)], 1))
    visit(page, cluster, "read")
    assert "1.5 server-hours lately, 2.5 in all" in wait_for(page, "#teams", "<script>")
    assert "1 min 35 s" in wait_for(page, "#jobs", "vision")
    assert page.locator("#teams-panel button:visible, #team-terms:visible").count() == 0


def test_on_a_phone_an_operator_edits_a_team(page, cluster):
    page.set_viewport_size(PHONE)
    visit(page, cluster)
    page.locator("#teams").get_by_role("button", name="Edit").click()
    assert page.evaluate("document.documentElement.scrollWidth") <= PHONE["width"]
    page.fill("[name=team-weight]", "0.5")
    page.fill("[name=team-members]", "")
    page.get_by_role("button", name="Set terms").click()
    wait_for(page, "#team-outcome", "are set")
    assert set(asked(cluster, api.SetTeam)) == {api.SetTeam(TEAM.name, 0.5, 5, False, ())}


def test_empty_fields_change_nothing_and_a_refusal_is_shown(page, cluster):
    script(cluster, SetTeam=api.Problem("over_limit", "too many teams"))
    visit(page, cluster)
    page.get_by_text("Set a team's terms").click()
    page.fill("[name=team-name]", " a/b ")
    page.select_option("[name=team-opt-out]", "true")
    page.get_by_role("button", name="Set terms").click()
    wait_for(page, "#team-outcome", "too many teams")
    assert set(asked(cluster, api.SetTeam)) == {api.SetTeam("a/b", may_opt_out=True)}
