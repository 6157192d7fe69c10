"""In a random state, every stated offer is accepted if asked for at once, and is then kept."""

from random import Random

import pytest
from msgspec.structs import replace

from wattlease.model.views import OFFER_DEADLINES_S
from wattlease_lab.backends.simulated.draw import draw_calm, finish, whole_budget
from wattlease_lab.backends.simulated.plan import EventOptions
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.backends.simulated.variations import DAY_S, end_s, scope_mw
from wattlease_lab.scenario.schema import ScenarioEvent

SERVERS = 20
STATES = ("mid-event", "ramping back", "booked", "job arriving")
QUOTES = (
    *(("standing", deadline_s) for deadline_s in OFFER_DEADLINES_S),
    ("refusal", None),
    ("preview", None),
)
CASES = [(*quote, scope) for quote in QUOTES for scope in ("site", "hall")]
LEFT_OUT = ("site_meter", "flood")
"""A wrong meter leaves nothing to offer, and a flood only costs time here."""


def moment_s(rng, scenario, state):
    event = rng.choice([each for each in scenario.events if each.notice_s < DAY_S])
    due_s = min(event.at_s + event.notice_s + event.deadline_s, end_s(event))
    return {
        "mid-event": rng.uniform(due_s, end_s(event)),
        "ramping back": end_s(event) + rng.uniform(0.05, 4),
        "booked": rng.uniform(event.at_s + 0.1, max(due_s, event.at_s + 0.1)),
        "job arriving": event.at_s + rng.uniform(1, 10),
    }[state]


def probed(seed, state, source, deadline_s, scope):
    """A drawn plan in which a client takes one more offer, and the whole budget is then spent."""
    rng = Random(f"{seed} offers")
    plan = draw_calm(seed, rng, SERVERS, LEFT_OUT)
    scenario, at_s = plan.scenario, moment_s(rng, plan.scenario, state)
    hall = rng.randrange(scenario.site.halls) if scope == "hall" else None
    probe = ScenarioEvent(
        "probe",
        at_s,
        deadline_s or rng.choice((1, 3, 10, 40, 70)),
        hold_s=rng.uniform(3, 15),
        drop_mw=2 * scope_mw(plan, hall),
        notice_s=0 if source == "standing" else rng.choice((0, 5)),
        hall=hall,
        take_offer=True,
    )
    late = replace(rng.choice(scenario.jobs), unsliced_share=None)  # It is submitted as our own.
    late = replace(late, arrive_s=at_s - rng.uniform(0, 0.3), registered=True)
    scenario = replace(
        scenario,
        jobs=(*scenario.jobs, *[late] * (state == "job arriving")),
        events=(*scenario.events, probe),
        faults=tuple(whole_budget(rng, scenario, probe)),
    )
    options = plan.options | {probe.id: EventOptions(quote=source)}
    return finish(replace(plan, scenario=scenario, options=options))


def cases():
    """Each offer in each state. The quick run takes every eleventh, and no ten-minute one."""
    for seed, (state, case) in enumerate((s, c) for s in STATES for c in CASES):
        quick = seed % 11 == 0 and case[1] != max(OFFER_DEADLINES_S)
        marks = [] if quick else [pytest.mark.full]
        yield pytest.param(seed, state, *case, marks=marks)


@pytest.mark.parametrize(("seed", "state", "source", "deadline_s", "scope"), list(cases()))
def test_an_offer_is_accepted_at_once_and_kept(seed, state, source, deadline_s, scope):
    """A state with nothing on offer proves nothing, so the next one is tried."""
    for attempt in range(5):
        outcome = Run(probed(1000 * attempt + seed, state, source, deadline_s, scope)).play()
        assert not outcome.violations, outcome.violations
        probes = [event for event in outcome.figures.events if event.id.startswith("probe")]
        if any(event.peak_mw is not None for event in probes):
            return
    pytest.fail("five states in a row had nothing on offer")
