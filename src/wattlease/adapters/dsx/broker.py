"""The connection to the MQTT broker. paho runs it in a thread, and connects again by itself."""

import asyncio
import sys
from collections.abc import Callable
from pathlib import Path

from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.reasoncodes import ReasonCode

from wattlease.adapters.common.tls import grid_context, naming
from wattlease.adapters.dsx.messages import command_topic
from wattlease.adapters.dsx.settings import DsxSettings
from wattlease.model.addresses import split
from wattlease.system.files import read_private
from wattlease.system.logs import Log

KEEP_ALIVE_S = 5
"""A broker that has gone silent is given up after two of these."""
RECONNECT_S = 1
MOST_UNSENT = 1000
TOKEN_USER = "oauthtoken"


class BrokerSession:
    """The broker keeps our session, and so holds commands for us while we are down."""

    def __init__(self, settings: DsxSettings, folder: Path, log: Log) -> None:
        """Raises `ValueError` if a file cannot be used."""
        self._settings, self._folder, self._log = settings, folder, log
        self._mqtt = mqtt = Client(
            CallbackAPIVersion.VERSION2, f"wattlease-{settings.agent}", clean_session=False
        )
        files = settings.ca_file, settings.cert_file, settings.key_file
        mqtt.tls_set_context(grid_context("dsx", folder, files, server=False))
        mqtt.reconnect_delay_set(RECONNECT_S, RECONNECT_S)
        mqtt.max_queued_messages_set(MOST_UNSENT)
        mqtt.on_pre_connect = lambda *_: self._renew_token()
        mqtt.on_connect = lambda _mqtt, _own, _flags, code, _more: self._connected(code)
        mqtt.on_subscribe = lambda _mqtt, _own, _id, codes, _more: self._subscribed(codes)
        # paho calls this while it handles the error, and has no other way to tell the cause.
        mqtt.on_connect_fail = lambda *_: log.rarely(
            "broker_not_reached", why=repr(sys.exception())
        )
        mqtt.on_disconnect = lambda *_: log.rarely("broker_disconnected")
        self._read_token()

    @property
    def is_connected(self) -> bool:
        return self._mqtt.is_connected()

    def publish(self, topic: str, payload: bytes, qos: int) -> None:
        """With no connection, it is sent when there is one again."""
        self._mqtt.publish(topic, payload, qos)

    async def run(self, receive: Callable[[str, bytes], None]) -> None:
        """Calls `receive` in the event loop. The broker keeps a message until that has returned."""
        loop = asyncio.get_running_loop()

        async def deliver(message: MQTTMessage) -> None:
            receive(message.topic, bytes(message.payload))

        def on_message(mqtt: Client, _: object, message: MQTTMessage) -> None:
            if error := asyncio.run_coroutine_threadsafe(deliver(message), loop).exception():
                # It is acknowledged all the same, or it would come first after every restart.
                self._log("message_failed", why=repr(error))

        self._mqtt.on_message = on_message
        self._mqtt.connect_async(*split(self._settings.broker), KEEP_ALIVE_S)
        self._mqtt.loop_start()
        try:
            # A malformed packet can end paho's thread, and nothing public tells of that.
            while (thread := self._mqtt._thread) and thread.is_alive():
                await asyncio.sleep(RECONNECT_S)
            raise ConnectionError("the MQTT client has stopped")
        finally:
            self._mqtt.disconnect()
            await asyncio.to_thread(self._mqtt.loop_stop)

    def _connected(self, code: ReasonCode) -> None:
        if code.is_failure:
            self._log.rarely("broker_refused", why=str(code))
        else:
            self._mqtt.subscribe([(command_topic(sender), 1) for sender in self._settings.senders])

    def _subscribed(self, codes: list[ReasonCode]) -> None:
        for sender, code in zip(self._settings.senders, codes, strict=False):
            event = "subscription_refused" if code.is_failure else "subscribed"
            self._log(event, topic=command_topic(sender))

    def _read_token(self) -> None:
        if self._settings.token_file:
            with naming("dsx.token_file", self._folder / self._settings.token_file) as path:
                token = read_private(path).decode("utf-8-sig").strip()
            self._mqtt.username_pw_set(TOKEN_USER, token)

    def _renew_token(self) -> None:
        try:
            self._read_token()
        except ValueError as error:  # The last one may still be good.
            self._log.rarely("token_not_read", why=str(error))
