"""A fleet's stated baselines, against the sum of its sites', each by its own free seconds."""

from collections.abc import Iterator

from msgspec.structs import replace

from wattlease_lab.checks.baseline import compare, free_means_mw
from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.checks.held import Held, held_by
from wattlease_lab.checks.outages import controllers_lost, link_cut
from wattlease_lab.checks.windows import BASELINE_S, Exchange, exchanges
from wattlease_lab.record import DrillRecord

REPORT_AGES_S = (0.0, 1.0, 2.0)
"""How long before it went out of reach a site may have made its last report."""
SURELY_HELD = 0.05
"""A site that fell by this share in a fleet's event had a share of it. Swings are smaller."""


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    if terms.sites:
        true_mw = true_baselines_mw(record, terms)
        for event in exchanges(record.history):
            site = event.sent.site
            servers = terms.servers if site is None else terms.sites[site].servers
            yield from compare(event, true_mw.get(event.sent.id), servers)


def true_baselines_mw(record: DrillRecord, terms: CheckTerms) -> dict[str, float]:
    """By event id: of the baselines that the record allows, the nearest to the stated one.

    An event is left out if one of its sites has no free sample before it.
    """
    baselines = {}
    for event in exchanges(record.history):
        sites = range(len(terms.sites)) if event.sent.site is None else [event.sent.site]
        means_mw = [list(_site_means_mw(record, terms, event, site)) for site in sites]
        if all(means_mw):
            least_mw, most_mw = sum(map(min, means_mw)), sum(map(max, means_mw))
            baselines[event.sent.id] = min(max(event.answer.baseline_mw, least_mw), most_mw)
    return baselines


def _site_means_mw(
    record: DrillRecord, terms: CheckTerms, event: Exchange, site: int
) -> Iterator[float]:
    """Each baseline that one site could rightly have had for an event."""
    sure, possible = _holds(record, site, event.sent.t_s)
    for at_s in _report_times_s(record, terms, event, site):
        yield from free_means_mw(record.meter, site, at_s, sure)
        if possible:
            yield from free_means_mw(record.meter, site, at_s, sure + possible)


def _report_times_s(
    record: DrillRecord, terms: CheckTerms, event: Exchange, site: int
) -> list[float]:
    """The request's time, or for a site that the fleet could not reach, its last report's."""
    sent_s, half = event.sent.t_s, (terms.sites[site].controllers + 1) // 2
    spans = [*link_cut(record, site), *controllers_lost(record, half, site)]
    lost_s = [from_s for from_s, until_s in spans if from_s <= sent_s <= until_s]
    if event.sent.site is not None or not lost_s:
        return [sent_s]
    return [min(lost_s) - age_s for age_s in REPORT_AGES_S]


def _holds(record: DrillRecord, site: int, before_s: float) -> tuple[list[Held], list[Held]]:
    """When earlier events surely held a site down, and when they may have.

    No line says which sites took a share of a fleet's event, so only the meter can tell.
    """
    sure: list[Held] = []
    possible: list[Held] = []
    for event in exchanges(record.history):
        if not (event.accepted and event.sent.t_s < before_s and event.shares_scope(site)):
            continue
        if event.sent.site == site:
            sure.append(held_by(record, event))
            continue
        before = record.meter.between(event.sent.t_s - BASELINE_S, event.sent.t_s).power_w(site)
        window = record.meter.between(event.due_s, event.end_s).power_w(site)
        if len(before):
            answer = replace(event.answer, baseline_mw=float(before.mean()) / 1e6)
            share = Exchange(replace(event.sent, site=site), answer, event.cancelled_s)
            fell = len(window) and window.mean() < (1 - SURELY_HELD) * before.mean()
            (sure if fell else possible).append(held_by(record, share))
    return sure, possible
