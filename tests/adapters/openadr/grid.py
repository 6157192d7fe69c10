"""openleadr's own server, playing the grid, with client certificates and signed messages."""

import asyncio
import logging
import ssl
from collections import defaultdict
from datetime import UTC, datetime, timedelta

import trustme
from aiohttp import web
from openleadr import OpenADRServer, objects, utils

from tests.ports import free_address

VEN = "ven-1"
PATIENCE_S = 60

logging.getLogger("openleadr").setLevel(logging.WARNING)


def now():
    return datetime.now(UTC)


def seconds(count):
    return timedelta(seconds=count)


def signal(values_kw, begin, each_s=600, kind="delta", name="LOAD_DISPATCH", scale="k"):
    intervals = [
        objects.Interval(begin + seconds(each_s * n), seconds(each_s), value)
        for n, value in enumerate(values_kw)
    ]
    unit = scale and objects.Measurement(
        "powerReal", "RealPower", "W", scale=scale, power_attributes=objects.PowerAttributes()
    )
    return objects.EventSignal(intervals, name, kind, "signal", measurement=unit)


def event(id, *signals, ramp_s=10, target=None, **descriptor):
    described = objects.EventDescriptor(id, 0, "http://grid.example", "far", **descriptor)
    built = objects.Event(described, list(signals), [target or objects.Target(ven_id=VEN)])
    built.active_period.ramp_up_period = seconds(ramp_s)
    return built


async def until(condition, takes_s=0):
    async with asyncio.timeout(takes_s + PATIENCE_S):
        while not (found := condition()):
            await asyncio.sleep(0.02)
    return found


class Grid:
    def __init__(self, folder, key_type=trustme.KeyType.ECDSA, below_a_root=False):
        authority = trustme.CA(key_type=key_type)
        if below_a_root:
            authority = authority.create_child_ca()
        self.files = {}
        for name, holder in (("vtn", "127.0.0.1"), ("ven", "ven.example")):
            leaf = authority.issue_cert(holder, key_type=key_type)
            self._write(folder, f"{name}.pem", leaf.cert_chain_pems[0])
            self._write(folder, f"{name}.key", leaf.private_key_pem)
        self._write(folder, "grid-ca.pem", authority.cert_pem)
        self.address = free_address()
        self.answers = defaultdict(list)
        self.readings = defaultdict(list)
        self.registrations = 0
        self.registered = False
        self.ciphers = None
        self.changes = {}
        self.report_fault = None
        """If set, it answers in place of the report service."""

    def _write(self, folder, name, blob):
        blob.write_to_path(folder / name)
        self.files[name] = str(folder / name)

    def _fingerprint(self, name):
        with open(self.files[name]) as file:
            return utils.certificate_fingerprint(file.read())

    @property
    def settings(self):
        return {
            "vtn_url": f"https://{self.address}/OpenADR2/Simple/2.0b",
            "ven_name": "R&D site",
            "cert_file": self.files["ven.pem"],
            "key_file": self.files["ven.key"],
            "ca_file": self.files["grid-ca.pem"],
            "vtn_fingerprint": self._fingerprint("vtn.pem"),
            "delta_sheds": "positive",
            "poll_s": 0.1,
        } | self.changes

    async def __aenter__(self):
        cert, key = self.files["vtn.pem"], self.files["vtn.key"]
        self.registered = False
        self.server = OpenADRServer(
            "VTN",
            cert=cert,
            key=key,
            http_cert=cert,
            http_key=key,
            http_ca_file=self.files["grid-ca.pem"],
            http_port=int(self.address.split(":")[1]),
            ven_lookup=self._look_up,
            show_fingerprint=False,
        )
        self.server.add_handler("on_create_party_registration", self._register)
        self.server.add_handler("on_register_report", self._subscribe)
        self.server.app.middlewares.append(self._break_reports)
        if self.ciphers:
            self.server.ssl_context.maximum_version = ssl.TLSVersion.TLSv1_2
            self.server.ssl_context.set_ciphers(self.ciphers)
        await self.server.run()
        return self

    async def __aexit__(self, *_):
        await self.server.stop()

    @web.middleware
    async def _break_reports(self, request, handler):
        broken = self.report_fault and request.path.endswith("EiReport")
        return await (self.report_fault() if broken else handler(request))

    def _look_up(self, ven_id):
        known = {"ven_id": VEN, "fingerprint": self._fingerprint("ven.pem"), "registration_id": "r"}
        return known if self.registered else None

    def _register(self, payload):
        if payload["fingerprint"] != self._fingerprint("ven.pem"):
            return False
        self.registrations += 1
        self.registered = True
        return VEN, "r"

    def _subscribe(
        self,
        ven_id,
        resource_id,
        measurement,
        unit,
        scale,
        min_sampling_interval,
        max_sampling_interval,
    ):
        return self.readings[resource_id].extend, min_sampling_interval

    def _heard(self, ven_id, event_id, opt_type):
        self.answers[event_id].append(opt_type)

    def send(self, event):
        """Returns what to await for the answer."""
        id, period = event.event_descriptor.event_id, event.active_period
        utils.pop_by(self.server.events.get(VEN, []), "event_descriptor.event_id", id)
        self.server.add_raw_event(VEN, event, callback=self._heard)
        # Adding an event replaces its active period, and with it the ramp-up period.
        event.active_period = period
        return self.next_answer(id)

    def change(self, event, modification):
        event.event_descriptor.modification_number = modification
        return self.send(event)

    def cancel(self, id):
        self.server.cancel_event(VEN, id)
        return self.next_answer(id)

    def next_answer(self, id):
        self.server.event_callbacks[id] = (None, self._heard)
        return self._answer_after(id, len(self.answers[id]))

    async def _answer_after(self, id, count):
        return (await until(lambda: self.answers[id][count:]))[0]

    async def next_reading(self, name, after=None):
        after = after or now()
        return (await until(lambda: [value for at, value in self.readings[name] if at >= after]))[0]
