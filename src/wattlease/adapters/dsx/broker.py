"""The connection to the MQTT broker. paho runs it in a thread, and connects again by itself."""

import asyncio
import math
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.reasoncodes import ReasonCode

from wattlease.adapters.common.tls import grid_context, naming
from wattlease.adapters.dsx.messages import STATUS, agent_topic, command_topic
from wattlease.adapters.dsx.settings import DsxSettings
from wattlease.model.addresses import split
from wattlease.system.files import read_private
from wattlease.system.logs import Log

KEEP_ALIVE_S = 5
"""A broker that has gone silent is given up after two of these."""
RECONNECT_S = 1
LONGEST_BACKLOG_S = 15.0
"""A broker holds about 1,000 messages, and sends 20 in a round trip of up to 0.3 s. Without a
bound, a sender whose messages are all refused, or repeated, would pass for an endless backlog."""
MOST_UNSENT = 1000
TOKEN_USER = "oauthtoken"


class BrokerSession:
    """The broker keeps our session, and so holds commands for us while we are away.

    MQTT does not mark the end of that backlog, and a broker sends more of it only as we acknowledge
    it. So it counts as over once a whole `RECONNECT_S`, and then a round trip, have brought none.
    """

    def __init__(self, settings: DsxSettings, folder: Path, log: Log) -> None:
        """Raises `ValueError` if a file cannot be used."""
        self._settings, self._folder, self._log = settings, folder, log
        self.is_caught_up = False
        """Every sender can be heard, and the broker holds nothing more for us."""
        self._connected_s, self._had_backlog = 0.0, True
        self._unheard: list[str] = []
        """The topics to which the broker has yet to grant a subscription."""
        self._was_refused = False
        self._delivered = 0
        self._unacknowledged: deque[tuple[int, MQTTMessage]] = deque()
        """Of this connection, each with its place among all that have been delivered."""
        self._acknowledging = threading.Lock()
        self._asked: deque[float] = deque()
        """When each round trip that is under way began, by the clock of whoever asked for it."""
        self._answered_s = -math.inf
        self._mqtt = mqtt = Client(
            CallbackAPIVersion.VERSION2,
            f"wattlease-{settings.agent}",
            clean_session=False,
            manual_ack=True,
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
        mqtt.on_disconnect = lambda *_: self._disconnected()
        mqtt.on_unsubscribe = lambda *_: self._round_trip_ended()
        self._read_token()

    @property
    def is_connected(self) -> bool:
        return self._mqtt.is_connected()

    def has_answered_since(self, since_s: float, now_s: float) -> bool:
        """Whether a round trip that began then or later has ended. If not, one is begun.

        A path that has gone dark looks connected until the keep-alive fails.
        """
        with self._acknowledging:
            if self._answered_s >= since_s:
                return True
            is_asked = any(asked_s >= since_s for asked_s in self._asked)
        if not is_asked:
            self._begin_round_trip(now_s)
        return False

    def publish(self, topic: str, payload: bytes, qos: int) -> None:
        """With no connection, it is sent when there is one again."""
        self._mqtt.publish(topic, payload, qos)

    def acknowledge(self, count: int) -> None:
        """The broker may forget the first so many of all the messages that it has delivered."""
        with self._acknowledging:
            self._note_held_messages()
            while self._unacknowledged and self._unacknowledged[0][0] <= count:
                _, message = self._unacknowledged.popleft()
                self._mqtt.ack(message.mid, message.qos)

    def _note_held_messages(self) -> None:
        """Behind a message that waits for the log, the broker may be building a new backlog."""
        if self._unacknowledged:
            waited_s = time.monotonic() - self._unacknowledged[0][1].timestamp
            if waited_s > (KEEP_ALIVE_S if self.is_caught_up else RECONNECT_S / 2):
                self.is_caught_up, self._had_backlog, self._connected_s = False, True, time.time()

    async def run(self, receive: Callable[[str, bytes], float | None]) -> None:
        """Calls `receive` in the event loop. The broker keeps a message until it is acknowledged.

        `receive` gives the message's Unix time, by which a new one is told from the backlog.
        """
        loop = asyncio.get_running_loop()

        async def deliver(message: MQTTMessage) -> None:
            with self._acknowledging:
                self._delivered += 1
                if message.qos:
                    self._unacknowledged.append((self._delivered, message))
            sent_s = receive(message.topic, bytes(message.payload))
            may_be_old = sent_s is None or sent_s < self._connected_s
            if may_be_old and time.time() < self._connected_s + LONGEST_BACKLOG_S:
                self._had_backlog = True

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
                if self.is_connected and not self.is_caught_up:
                    self._catch_up()
            raise ConnectionError("the MQTT client has stopped")
        finally:
            self._mqtt.disconnect()
            await asyncio.to_thread(self._mqtt.loop_stop)

    def _connected(self, code: ReasonCode) -> None:
        if code.is_failure:
            self._log.rarely("broker_refused", why=str(code))
        else:
            with self._acknowledging:
                self._asked.clear()
            self._connected_s, self._had_backlog = time.time(), True
            self._unheard = [command_topic(sender) for sender in self._settings.senders]
            self._subscribe()

    def _disconnected(self) -> None:
        self.is_caught_up = self._was_refused = False
        with self._acknowledging:
            self._unacknowledged.clear()  # The broker sends them again.
        self._log.rarely("broker_disconnected")

    def _subscribe(self) -> None:
        self._was_refused = False
        self._mqtt.subscribe([(topic, 1) for topic in self._unheard])

    def _subscribed(self, codes: list[ReasonCode]) -> None:
        self._had_backlog = True
        for topic, code in zip(self._unheard.copy(), codes, strict=False):
            if code.is_failure:
                self._log.rarely("subscription_refused", topic=topic)
            else:
                self._unheard.remove(topic)
                self._log("subscribed", topic=topic)
        self._was_refused = bool(self._unheard)

    def _catch_up(self) -> None:
        if self._was_refused:
            self._subscribe()
        elif self._had_backlog:
            self._had_backlog = False
        elif not self._unheard:
            self._begin_round_trip(-math.inf)

    def _begin_round_trip(self, now_s: float) -> None:
        with self._acknowledging:
            self._asked.append(now_s)
        # A broker must answer this, though we never subscribe to our own topic.
        self._mqtt.unsubscribe(agent_topic(self._settings.agent, STATUS))

    def _round_trip_ended(self) -> None:
        with self._acknowledging:
            self._answered_s = self._asked.popleft() if self._asked else -math.inf
            self._note_held_messages()
            self.is_caught_up = not (self._had_backlog or self._unheard)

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
