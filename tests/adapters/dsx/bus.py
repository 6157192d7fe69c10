"""The other side of DSX Flex: a sender, and Debian's mosquitto.

The sender signs and verifies by RFC 7515 itself, so it shares no JWS code with the adapter.
"""

import base64
import json
import os
import shutil
import socket
import subprocess
import time
from contextlib import contextmanager
from datetime import UTC, datetime
from uuid import uuid4

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec, padding, rsa, utils
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from paho.mqtt.client import CallbackAPIVersion, Client

from tests.adapters.limit_fakes import certify, until
from tests.ports import free_port

COMMANDS = "grid/v1/isv/acme/loadtarget/set"
STATUSES = "grid/v1/dsx-flex-agent/north/powerstate/status"
ALERTS = "grid/v1/dsx-flex-agent/north/powerbreach"
TRACE_ID = "ab" * 16


def stamp(unix_s):
    return datetime.fromtimestamp(unix_s, UTC).isoformat().replace("+00:00", "Z")


def target(value, start_s=None, end_s=None, unit="megawatt", feeds=("main",)):
    edges_s = {"start_time": start_s, "end_time": end_s}
    return {
        "interval": {key: stamp(at_s) for key, at_s in edges_s.items() if at_s},
        "load_constraint": None if value is None else {"value": value, "unit": unit},
        "feed_tags": feeds,
    }


def encoded(raw):
    return base64.urlsafe_b64encode(raw).decode().rstrip("=")


class Sender:
    def __init__(self, folder):
        certify(folder, "acme", "north", "broker")
        self.folder, self.port = folder, free_port()
        self.key = load_pem_private_key((folder / "acme.key").read_bytes(), None)
        self.heard = {STATUSES: [], ALERTS: []}
        self.settings = {
            "broker": f"127.0.0.1:{self.port}",
            "agent": "north",
            "feeds": {"main": "site"},
            "senders": {"acme": "acme.pem"},
            "signing_key_file": "north.key",
            "ca_file": "ca.pem",
            "cert_file": "north.pem",
            "key_file": "north.key",
        }

    def signed(self, data, key=None):
        key = key or self.key
        is_rsa = isinstance(key, rsa.RSAPrivateKey)
        header = {"alg": "RS256" if is_rsa else "ES256", "kid": "acme-1"}
        text = ".".join(encoded(json.dumps(part).encode()) for part in (header, data))
        if is_rsa:
            return f"{text}.{encoded(key.sign(text.encode(), padding.PKCS1v15(), SHA256()))}"
        pair = utils.decode_dss_signature(key.sign(text.encode(), ec.ECDSA(SHA256())))
        return f"{text}.{encoded(b''.join(half.to_bytes(32) for half in pair))}"

    def command(self, *targets, at_s=None, **changes):
        event = {
            "specversion": "1.0.2",
            "id": str(uuid4()),
            "source": "//grid/v1/isv/acme",
            "type": "grid.loadtarget.set.v1",
            "time": stamp(at_s or time.time()),
            "datacontenttype": "application/json",
            "subject": "loadtarget",
            "traceparent": f"00-{TRACE_ID}-{'cd' * 8}-01",
            "data": self.signed({"targets": targets}),
        }
        return json.dumps(event | changes).encode()

    def hear(self, topic, payload, qos):
        event = json.loads(payload)
        text, signature = event["data"].rsplit(".", 1)
        raw = base64.urlsafe_b64decode(signature + "==")
        der = utils.encode_dss_signature(int.from_bytes(raw[:32]), int.from_bytes(raw[32:]))
        agent = x509.load_pem_x509_certificate((self.folder / "north.pem").read_bytes())
        agent.public_key().verify(der, text.encode(), ec.ECDSA(SHA256()))
        header, data = (json.loads(base64.urlsafe_b64decode(x + "==")) for x in text.split("."))
        self.heard[topic].append(event | {"data": data, "header": header, "qos": qos})

    def feed(self):
        """As the newest status has it."""
        return self.heard[STATUSES][-1]["data"]["feeds"]["main"]

    def active_mw(self):
        targets = self.feed()["targets"] if self.heard[STATUSES] else []
        return next((x["load_constraint"]["value"] for x in targets if x["active"]), None)

    @contextmanager
    def broker(self, login="require_certificate true\nallow_anonymous true"):
        """It forgets everything when it stops."""
        (self.folder / "mosquitto.conf").write_text(
            f"user root\nlistener {self.port} 127.0.0.1\n{login}\n"
            "cafile ca.pem\ncertfile broker.pem\nkeyfile broker.key\n"
        )
        program = shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin")
        assert program, "this needs Debian's mosquitto"
        with subprocess.Popen([program, "-c", "mosquitto.conf"], cwd=self.folder) as process:
            try:
                until(self._is_listening)
                yield process
            finally:
                process.kill()

    def _is_listening(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    @contextmanager
    def connected(self):
        """Gives a function that publishes a command, and returns when the broker has it."""
        mqtt, subscribed = Client(CallbackAPIVersion.VERSION2), []
        mqtt.tls_set(*(str(self.folder / name) for name in ("ca.pem", "acme.pem", "acme.key")))
        mqtt.on_message = lambda _mqtt, _own, its: self.hear(its.topic, its.payload, its.qos)
        mqtt.on_connect = lambda *_: mqtt.subscribe("grid/v1/dsx-flex-agent/#", 2)
        mqtt.on_subscribe = lambda *_: subscribed.append(True)
        mqtt.connect_async("127.0.0.1", self.port)
        mqtt.loop_start()
        try:
            until(lambda: subscribed)
            yield lambda payload, topic=COMMANDS, **more: until(
                mqtt.publish(topic, payload, 1, **more).is_published
            )
        finally:
            mqtt.disconnect()
            mqtt.loop_stop()
