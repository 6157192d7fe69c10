"""An accent may be part of its letter or follow it. Either way it is one name."""

import unicodedata
from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.model.names import stored_id
from wattlease.model.reserves import ReserveRequest

ONE, TWO = (unicodedata.normalize(form, "Süd") for form in ("NFC", "NFD"))
either_way = pytest.mark.parametrize(("first", "other"), [(ONE, TWO), (TWO, ONE)], ids=["c", "d"])


def placed(live, name):
    return tuple(replace(x, hall=name, rack=name) for x in live.site_in_force().servers)


def site_that_names_everything(name):
    live = LiveSite(4, changeable=True, jobs=())
    [work] = live.site_in_force().workloads
    assert live.apply(servers=placed(live, name), workloads=(replace(work, name=name),)).applied
    live.wait(10)
    return live


@either_way
def test_a_request_may_spell_a_name_of_the_site_either_way(first, other):
    live = site_that_names_everything(first)
    assert live.ask(api.SubmitJob("j", JobSpec(other))).spec.workload == first
    assert live.ask(api.ListJobs(search=other.upper())).total == 1
    assert live.ask(api.ListNodes(hall=other)).total == 4
    assert live.ask(api.GetOffer(other)).hall == first
    assert live.ask(api.SetControl(False, other, other, dry_run=True)).servers == 4
    event = live.event("e", 10, limit_mw=1, hall=other)
    assert (event.result, event.request.hall) == ("accepted", first)


@either_way
def test_a_site_file_that_is_saved_in_the_other_spelling_moves_no_server(first, other):
    live = site_that_names_everything(first)
    assert live.apply(servers=placed(live, other)).changes == []
    assert live.apply(servers=placed(live, other), ramp_mw_per_s=0.1).applied
    assert live.site_in_force().halls == (first,)


@either_way
def test_an_id_names_one_event_job_or_reserve(first, other):
    live = LiveSite(4)
    start = live.world.calendar(3600)
    for name in (first, other):
        event = api.EventRequest(name, 10, 60, limit_mw=1, start=start)
        reserve = ReserveRequest(name, 9, start, start + timedelta(hours=1), 10, 60)
        live.ask_together([api.SubmitEvent(event), api.BookReserve(reserve)])
        live.submit(name)
    lists = api.ListEvents(prefix=other), api.ListReserves(), api.ListJobs(search=other)
    assert [page.total for page in live.ask_together(lists)] == [1, 1, 1]
    assert live.ask(api.ListEvents(search=other.upper())).total == 1
    assert live.ask(api.AmendEvent(other, 1, hold_s=30)).accepted
    assert live.ask(api.CancelEvent(other)).state == "cancelled"
    assert live.ask(api.GetReserve(other)).result == "refused"
    assert live.ask(api.CancelJob(other)).state == "cancelled"


def test_every_id_that_an_earlier_release_stored_is_still_found():
    assert [stored_id(name, {TWO}) for name in (ONE, TWO)] == [TWO, TWO]
    assert [stored_id(name, {ONE, TWO}) for name in (ONE, TWO)] == [ONE, TWO]


def test_no_id_is_made_longer_than_it_was_allowed_to_be():
    assert len(stored_id("\N{DEVANAGARI LETTER QA}" * 200, ())) == 200
