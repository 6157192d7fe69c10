"""The page, the report and `event show` each name what held an answer up."""

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.control.timeline import holdups
from tests.web.browsing import event, script, status_with, text_of, visit, wait_for
from tests.web.test_live import sandbox, visit_a_follower  # noqa: F401
from tests.web.traces import MARKUP, trace
from wattlease.cli.main import app
from wattlease.model import api
from wattlease.reports.event_report import EventReport

CAUSES = {
    holdups.freeze_agents: "for 15 servers that never confirmed.",
    holdups.slow_one_relay: "for the slow relay relay-0.",
    holdups.slow_the_disk: "for the disk of the leader, controller-",
}


def held_up(how):
    """The event as a simulated cluster gives it."""
    live = holdups.calm_site()
    how(live)
    holdups.shed(live)
    holdups.timeline_of(live)
    return live.ask(api.GetEvent("e"))


def open_timeline(page):
    page.locator("#events").get_by_role("button", name="Timeline").click()


@pytest.mark.full
@pytest.mark.parametrize("how", CAUSES)
def test_the_page_names_the_cause(page, cluster, how):
    view = held_up(how)
    script(cluster, GetStatus=status_with(replace(view, timeline=None)), GetEvent=view)
    visit(page, cluster)
    open_timeline(page)
    wait_for(page, "#timeline-summary", CAUSES[how])
    slowest = view.timeline.servers.last[0]
    first_row = text_of(page, "#timeline-last tbody tr").split("\t")
    assert first_row[:3] == [slowest.name, slowest.hall, slowest.relay]
    assert "half confirmed" in text_of(page, "#timeline-steps")


@pytest.mark.full
def test_the_page_says_when_there_is_none_and_keeps_a_name_as_text(page, cluster):
    view = event(f"{MARKUP}&id=x/..")
    script(cluster, GetStatus=status_with(view), GetEvent=view)
    visit(page, cluster)
    open_timeline(page)
    wait_for(page, "#timeline-summary", "No timeline: only a site's own requests are timed")
    assert text_of(page, "#timeline-id") == view.id and api.GetEvent(view.id) in cluster.asked


@pytest.mark.full
@pytest.mark.cluster
def test_the_page_names_the_frozen_agents_of_a_real_cluster(page, sandbox):  # noqa: F811
    visit_a_follower(page, sandbox)
    draws_w = sandbox.draws_w()
    frozen = sorted(draws_w, key=draws_w.get)[-len(draws_w) // 5 :]
    drop_mw = 0.4 * sandbox.client.offer().firm[2].firm_mw
    sandbox.begin_fault("pause", *frozen)
    answer = sandbox.client.submit_event(api.EventRequest("e", 10, 30, drop_mw=drop_mw))
    assert answer.result == "accepted", answer.reason
    open_timeline(page)
    wait_for(page, "#timeline-summary", "servers that never confirmed.")
    rows = page.locator("#timeline-last tbody tr").all_inner_texts()
    never = {row.split("\t")[0] for row in rows if row.endswith("never")}
    assert never and never <= set(frozen)


def test_the_report_and_the_command_name_the_cause_and_the_servers(cluster, tmp_path):
    view = held_up(holdups.freeze_agents)
    servers = view.timeline.servers
    named = replace(servers, last=(replace(servers.last[0], name=f"{MARKUP}\x1b[2J"),))
    view = replace(view, timeline=replace(view.timeline, servers=named))
    script(cluster, GetEvent=view)
    cluster.profile().write(config := tmp_path / "client.toml")
    shown = CliRunner().invoke(app, ["event", "show", "e", "--config", str(config)]).output
    report = EventReport(replace(trace(), event=replace(trace().event, timeline=view.timeline)))
    for text in (shown, report.page()):
        assert CAUSES[holdups.freeze_agents] in text and "half confirmed" in text
    assert f"{MARKUP}\\x1b[2J" in shown and MARKUP not in report.page()
