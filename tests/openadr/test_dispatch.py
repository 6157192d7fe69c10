"""From the XML that openleadr's server writes to our requests."""

from xml.etree.ElementTree import fromstring

import pytest
from msgspec.structs import replace
from openleadr import objects
from openleadr.messaging import create_message, validate_xml_schema

from tests.api.fakes import NOON
from tests.openadr.book import SITE
from tests.openadr.grid import event, seconds, signal
from wattlease.adapters.openadr import parts, settings
from wattlease.adapters.openadr.dispatch import find_all, read_events
from wattlease.model.api import EventRequest

TABLE = {"vtn_url": "https://grid", "ven_name": "v", "delta_sheds": "positive"}
TABLE |= {"cert_file": "c", "key_file": "k", "ca_file": "a"}
LATER = NOON + seconds(3600)


def configured(**changes):
    return settings.read(replace(SITE, sections={"openadr": TABLE | changes}))


def read(*signals, id="e", table=None, **more):
    sent = event(id, *signals, modification_date_time=NOON, **more)
    xml = create_message("oadrDistributeEvent", request_id="r", vtn_id="VTN", events=[sent])
    validate_xml_schema(xml)
    (message,) = find_all(fromstring(xml), "oadrSignedObject/*")
    (dispatch,) = read_events(message, configured(**table or {}), SITE)
    return dispatch


def requests(*signals, **more):
    dispatch = read(*signals, **more)
    return list(parts.requests(dispatch.id, dispatch.modification, dispatch.terms))


def test_a_booked_event_is_at_its_target_as_each_interval_begins():
    assert requests(signal([6000, 0, 2000, 0], LATER)) == [
        EventRequest("openadr/e/0/1of3", 10, 600, drop_mw=6, start=LATER - seconds(10)),
        EventRequest("openadr/e/0/3of3", 10, 600, drop_mw=2, start=LATER + seconds(1190)),
    ]


def test_an_event_that_begins_at_once_ramps_from_when_the_grid_issued_it():
    assert requests(signal([30], NOON, kind="setpoint", scale="M"), ramp_s=5) == [
        EventRequest("openadr/e/0/1of1", 5, 595, limit_mw=30, start=NOON)
    ]


def test_an_interval_shorter_than_its_ramp_still_has_a_window():
    (request,) = requests(signal([1000], NOON, each_s=8))
    assert (request.deadline_s, request.hold_s) == (4, 4)


def test_what_an_event_leaves_out_comes_from_the_site_file():
    table = {"unit": "kW", "ramp_up_s": "1m", "delta_sheds": "negative"}
    (request,) = requests(signal([-500], LATER, each_s=0, scale=None), ramp_s=0, table=table)
    assert (request.drop_mw, request.deadline_s, request.hold_s) == (0.5, 60, 7 * 86_400)


def test_a_dispatch_is_found_beside_a_simple_signal():
    simple = signal([1], LATER, kind="level", name="SIMPLE", scale=None)
    assert requests(simple, signal([6000], LATER))[0].drop_mw == 6


def test_a_resource_may_name_a_hall():
    assert requests(signal([1], LATER), target=objects.Target(resource_id="east"))[0].hall == "east"


@pytest.mark.parametrize("id", ["007", "1.2.3", "true", "a/0", "é" * 300], ids=lambda id: id[:5])
def test_an_id_is_kept_as_it_is_and_cannot_pass_for_another(id):
    assert read(signal([1], LATER), id=id).id == id
    (request,) = requests(signal([1], LATER), id=id)
    assert parts.label(request.id) == (parts.stem(id), 0, True)
    assert len(request.id) <= 200
    assert not request.id.startswith(parts.stem("a"))


@pytest.mark.parametrize(
    ("signals", "more", "cause"),
    [
        ([signal([-1], LATER)], {}, "more load"),
        ([signal([1], LATER, scale=None)], {}, "no unit"),
        ([signal([1], LATER, scale="m")], {}, "scale"),
        ([signal(["NaN"], LATER)], {}, "finite"),
        ([signal([1] * 101, LATER)], {}, "100 intervals"),
        ([signal([1], LATER, kind="level")], {}, "LOAD_DISPATCH"),
        ([signal([1], LATER)] * 2, {}, "exactly one"),
        ([signal([1], LATER)], {"test_event": True}, "test event"),
        ([signal([1], LATER)], {"target": objects.Target(resource_id="pump")}, "pump"),
    ],
)
def test_what_cannot_be_promised_says_why(signals, more, cause):
    assert cause in read(*signals, **more).terms


@pytest.mark.parametrize(
    "change", [{"vtn_url": "http://grid"}, {"poll_s": 0}, {"delta_sheds": "up"}, {"pol_s": 1}]
)
def test_a_bad_setting_is_named(change):
    with pytest.raises(ValueError, match=f"openadr.{next(iter(change))}"):
        configured(**change)
