"""The site at a glance, from the ledger and the cells' supplies. It waits for no planning."""

from collections import Counter

from msgspec.structs import astuple

from wattlease.ledger.event_views import RECENT_IDS, listed_events
from wattlease.model import views
from wattlease.model.timing import LeaseTime
from wattlease.root.answers import event_view
from wattlease.root.inquiries import supplied_load, total
from wattlease.root.leader import RootLeader


def status(
    leader: RootLeader, controllers: list[views.ControllerView], term: int, now: LeaseTime
) -> views.Status:
    cells = leader.cells
    ledger, at = cells.ledger, cells.clock.calendar(now)
    supplies = [cell.supply for cell in cells if cell.supply]
    load, work = total([supplied_load(cell, now) for cell in cells]), sum(x.work for x in supplies)
    targets_mw: dict[str | None, float] = {}
    for event in ledger.open_events.values():
        if event.due <= at < event.end:
            owed_mw, hall = event.owed_at_w(at) / 1e6, event.request.hall
            targets_mw[hall] = min(targets_mw.get(hall, owed_mw), owed_mw)
    halls = [
        views.HallView(
            x.name, x.power_w / 1e6, targets_mw.get(x.name), x.servers, x.estimated_w / 1e6
        )
        for supply in supplies
        for x in supply.halls
    ]
    counts = [astuple(hall.servers) for hall in halls]
    lost = [cell.name for cell in cells if not cells.is_live(cell, now)]
    risks = [
        views.Risk(
            name, ledger.state.events[name].request.hall, "some cells cannot give their shares"
        )
        for name in leader.promises.at_risk()
    ]
    jobs = Counter[str]()
    for cell in ledger.cells.values():
        jobs.update({str(state): count for state, count in cell.ledger.job_counts.items() if count})
    return views.Status(
        site=cells.site.name,
        at=at,
        leader=next(each.name for each in controllers if each.role == "leader"),
        term=term,
        power_mw=sum(hall.power_mw for hall in halls),
        estimated_mw=sum(hall.estimated_mw or 0.0 for hall in halls),
        baseline_mw=load.baseline_w / 1e6,
        baseline_range_mw=views.range_mw(load.doubt.range_w(load.baseline_w)),
        target_mw=targets_mw.get(None),
        steady=not lost and len(supplies) == len(cells.named) and all(x.steady for x in supplies),
        at_risk=bool(risks),
        holding_starts=False,
        doing=f"no planner answers in {', '.join(lost)}" if lost else "every cell has a planner",
        work_share=sum(x.work * x.work_share for x in supplies) / work if work else 1.0,
        servers=views.ServerCounts(*map(sum, zip(*counts, strict=True))),
        lapses=sum(supply.lapses for supply in supplies),
        halls=halls,
        jobs=dict(jobs),
        stranded_jobs=0,
        single_copies=0,
        lost_copies=0,
        controllers=controllers,
        relays=[],
        stores=[],
        accepted_ids=ledger.events.accepted_ids(RECENT_IDS),
        events=[event_view(event, at, listed=True) for event in listed_events(ledger.events)],
        risks=risks,
        led_s=now - cells.since,
    )
