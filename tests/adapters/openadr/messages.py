"""Events in every form that the schema allows, which is more than openleadr's server can write."""

from datetime import datetime
from xml.etree.ElementTree import fromstring

from lxml import etree
from lxml.builder import ElementMaker
from msgspec.structs import replace
from openleadr.messaging import validate_xml_schema

from tests.adapters.openadr.book import SITE
from tests.adapters.openadr.grid import VEN
from tests.api.fakes import NOON
from wattlease.adapters.openadr import settings
from wattlease.adapters.openadr.dispatch import EventReader
from wattlease.adapters.openadr.elements import find_all

TABLE = {"vtn_url": "https://grid", "ven_name": "v", "delta_sheds": "positive"}
TABLE |= {"cert_file": "c", "key_file": "k", "ca_file": "a"}

_EMIX = "http://docs.oasis-open.org/ns/emix/2011/06"
_INTEROP = "http://docs.oasis-open.org/ns/energyinterop/201110"
_ICAL = "urn:ietf:params:xml:ns:icalendar-2.0"
oadr = ElementMaker(namespace="http://openadr.org/oadr-2.0b/2012/07")
ei, pyld = ElementMaker(namespace=_INTEROP), ElementMaker(namespace=f"{_INTEROP}/payloads")
xcal, strm = ElementMaker(namespace=_ICAL), ElementMaker(namespace=f"{_ICAL}:stream")
emix, power = ElementMaker(namespace=_EMIX), ElementMaker(namespace=f"{_EMIX}/power")
siscale = ElementMaker(namespace=f"{_EMIX}/siscale")


def _time(at):
    return f"{at:%Y-%m-%dT%H:%M:%SZ}" if isinstance(at, datetime) else at


def _timing(begin, length):
    return [
        *([xcal.dtstart(xcal("date-time", _time(begin)))] if begin else []),
        *([xcal.duration(xcal.duration(length))] if length else []),
    ]


def interval(value, length=None, begin=None):
    return ei.interval(
        *_timing(begin, length), ei.signalPayload(ei.payloadFloat(ei.value(str(value))))
    )


def watts(scale="k"):
    supply = power.powerAttributes(power.hertz("50"), power.voltage("230"), power.ac("true"))
    names = power.itemDescription("RealPower"), power.itemUnits("W")
    return [power.powerReal(*names, siscale.siScaleCode(scale), supply)]


def watt_hours():
    names = power.itemDescription("RealEnergy"), power.itemUnits("Wh")
    return [power.energyReal(*names, siscale.siScaleCode("k"))]


def signal(*intervals, kind="delta", name="LOAD_DISPATCH", unit=watts, device=None):
    target = [ei.eiTarget(power.endDeviceAsset(power.mrid(device)))] if device else []
    names = ei.signalName(name), ei.signalType(kind), ei.signalID("s")
    return ei.eiEventSignal(strm.intervals(*intervals), *target, *names, *unit())


def baseline(begin, length, *intervals, unit=watts, resources=()):
    names = ei.baselineID("b"), *map(ei.resourceID, resources), ei.baselineName("b")
    return ei.eiEventBaseline(*_timing(begin, length), strm.intervals(*intervals), *names, *unit())


def event(
    begin,
    length,
    *streams,
    id="e",
    modification=0,
    status="far",
    issued=NOON,
    priority=None,
    market="http://grid.example",
    test=None,
    startafter=None,
    ramp=None,
    targets=(),
    modified=None,
):
    descriptor = ei.eventDescriptor(
        ei.eventID(id),
        ei.modificationNumber(str(modification)),
        *([ei.modificationDateTime(_time(modified))] if modified else []),
        *([] if priority is None else [ei.priority(str(priority))]),
        ei.eiMarketContext(emix.marketContext(market)),
        ei.createdDateTime(_time(issued)),
        ei.eventStatus(status),
        *([ei.testEvent(test)] if test else []),
    )
    properties = xcal.properties(
        *_timing(begin, length),
        *([xcal.tolerance(xcal.tolerate(xcal.startafter(startafter)))] if startafter else []),
        *([ei("x-eiRampUp", xcal.duration(ramp))] if ramp else []),
    )
    body = ei.eiEvent(
        descriptor,
        ei.eiActivePeriod(properties, xcal.components()),
        ei.eiEventSignals(*streams),
        ei.eiTarget(*(ei(*target) if isinstance(target, tuple) else target for target in targets)),
    )
    return oadr.oadrEvent(body, oadr.oadrResponseRequired("always"))


def configured(**changes):
    return settings.read(replace(SITE, sections={"openadr": TABLE | changes}))


def read(sent, site=SITE, **table):
    listing = oadr.oadrDistributeEvent(pyld.requestID("r"), ei.vtnID("VTN"), sent)
    xml = etree.tostring(oadr.oadrPayload(oadr.oadrSignedObject(listing)))
    validate_xml_schema(xml)
    (message,) = find_all(fromstring(xml), "oadrSignedObject/*")
    (dispatch,) = EventReader(site, configured(**table), VEN).read(message)
    return dispatch
