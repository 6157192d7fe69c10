"""A fleet at a glance, in the shape of a site's status."""

from collections import Counter
from datetime import datetime

from msgspec.structs import astuple

from wattlease.fleet.leader import FleetLeader
from wattlease.fleet.ledger import FleetLedger
from wattlease.fleet.views import fleet_event_view
from wattlease.ledger.event_views import RECENT_IDS, event_state, listed_events
from wattlease.model import views
from wattlease.model.baselines import together
from wattlease.model.fleet_views import SiteView
from wattlease.model.timing import LeaseTime

TYPICAL_DEADLINE_S = 10.0


def logged_status(
    fleet: str,
    ledger: FleetLedger,
    controllers: list[views.ControllerView],
    term: int,
    at: datetime,
) -> views.Status:
    """All that the ledger alone can say."""
    open_events = ledger.events.open.values()
    states = Counter(event_state(event, at, event.start <= at) for event in open_events)
    owed_w = (
        owed_w for it in open_events for since, until, owed_w in it.spans() if since <= at < until
    )
    return views.Status(
        site=fleet,
        at=at,
        leader=next((each.name for each in controllers if each.role == "leader"), ""),
        term=term,
        power_mw=0.0,
        estimated_mw=0.0,
        baseline_mw=0.0,
        target_mw=min((each_w / 1e6 for each_w in owed_w), default=None),
        steady=False,
        at_risk=False,
        holding_starts=False,
        doing=next((state for state in views.LIVE_STATES[:0:-1] if states[state]), "idle"),
        work_share=0.0,
        servers=views.ServerCounts(),
        lapses=0,
        halls=[],
        jobs={},
        stranded_jobs=0,
        single_copies=0,
        lost_copies=0,
        controllers=controllers,
        relays=[],
        stores=[],
        accepted_ids=ledger.events.accepted_ids(RECENT_IDS),
        events=[fleet_event_view(event, at, listed=True) for event in listed_events(ledger.events)],
        live_events={state: states[state] for state in views.LIVE_STATES},
        sites=[
            SiteView(name, site.state, in_reach=False) for name, site in ledger.state.sites.items()
        ],
    )


def add_sites(status: views.Status, leader: FleetLeader, now: LeaseTime) -> None:
    """Fill in what the leader has heard."""
    contacts, sample = leader.sites.contacts.values(), leader.recorder.sample(now)
    outlooks = [contact.outlook for contact in contacts if contact.outlook]
    status.sites = [site_view(contact.name, leader, now) for contact in contacts]
    status.power_mw, status.estimated_mw = sample.power_mw, sample.estimated_mw
    status.work_share, status.led_s = sample.work_share, now - leader.sites.since
    status.baseline_mw = sum(it.baseline_mw or 0.0 for it in status.sites if it.state == "member")
    doubt = together(it.baseline_doubt(now) for it in contacts if it.record.state == "member")
    status.baseline_range_mw = views.range_mw(doubt.range_w(status.baseline_mw * 1e6))
    present = all(it.takes_shares(now) and it.record.state != "joining" for it in contacts)
    status.steady = bool(outlooks) and present and all(it.steady for it in outlooks)
    counts = zip(*(astuple(outlook.servers) for outlook in outlooks), strict=True)
    status.servers = views.ServerCounts(*map(sum, counts))
    status.jobs = dict(sum((Counter(outlook.jobs) for outlook in outlooks), Counter[str]()))
    status.risks = _risks(leader, now)
    status.at_risk = bool(status.risks)


def site_view(name: str, leader: FleetLeader, now: LeaseTime) -> SiteView:
    contact, calendar_s = leader.sites.contacts[name], leader.sites.clock.seconds(now)
    view = SiteView(name, contact.record.state, contact.in_reach(now), contact.fault)
    holds = (
        hold
        for it in leader.sites.ledger.events.open
        for hold in leader.keeper.needed(it, name, now)
    )
    view.limit_mw = min(
        (it.limit_w / 1e6 for it in holds if it.due_s <= calendar_s < it.end_s), default=None
    )
    view.unreleased = leader.keeper.unreleased(contact, now)
    if facts := contact.facts:
        view.baseline_mw, view.peak_mw = facts.baseline_w / 1e6, facts.peak_w / 1e6
    if facts and (outlook := contact.outlook):
        floor_w = contact.hinted_floor(TYPICAL_DEADLINE_S, now).floor_w
        view.firm_mw = max(facts.baseline_w - facts.fallen_w - floor_w, 0.0) / 1e6
        view.power_mw = leader.recorder.likely_w(contact, now) / 1e6
        view.work_share = outlook.work_share
        view.servers = sum(astuple(outlook.servers))
    return view


def _risks(leader: FleetLeader, now: LeaseTime) -> list[views.Risk]:
    short = "the shares that its sites hold no longer meet its target"
    risks = [views.Risk(event, None, short) for event in sorted(leader.rebalancer.short)]
    for name, contact in leader.sites.contacts.items():
        doubted = contact.outlook.risks if contact.outlook else []
        for event in leader.sites.ledger.events.open if doubted else ():
            if any(hold.id in doubted for hold in leader.keeper.needed(event, name, now)):
                risks.append(views.Risk(event, None, f"{name} cannot vouch for its share"))
    return risks
