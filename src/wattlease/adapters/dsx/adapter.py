"""The adapter's loop: take commands, send each feed's limit to the cluster, and report."""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from wattlease.adapters.common.limit_link import LimitLink, LimitReading
from wattlease.adapters.dsx import messages
from wattlease.adapters.dsx.breaches import breach_alert, judge_breach
from wattlease.adapters.dsx.broker import BrokerSession
from wattlease.adapters.dsx.logged_plan import LoggedPlan
from wattlease.adapters.dsx.power_state import FeedRamp, feed_state
from wattlease.adapters.dsx.replays import ReplayGuard
from wattlease.adapters.dsx.settings import DsxSettings
from wattlease.adapters.dsx.signing import FlexKeys
from wattlease.adapters.dsx.state_file import FlexState
from wattlease.adapters.dsx.timeline import FeedTimeline, LoadTarget, NumberedLimit, TargetOrigin
from wattlease.client.asynchronous import ApiError
from wattlease.system.logs import Log

TICK_S = 0.1
"""How often the clock is looked at for a target that starts or ends. A command does not wait."""
HEARTBEAT_S = 2.0
MOST_OVERTAKEN = 8
"""Each costs the newest limit the time of a commit."""
LONGEST_CAUSE = 300
"""In characters. The cause of a refusal can quote the message."""


@dataclass(eq=False)
class DsxAdapter:
    """To make one raises `OSError` if it cannot keep its state in `folder`."""

    settings: DsxSettings
    keys: FlexKeys
    folder: Path
    broker: BrokerSession
    link: LimitLink
    log: Log
    calendar: Callable[[], float] = time.time

    def __post_init__(self) -> None:
        tags, kept = self.settings.feeds, FlexState.read(self.folder, self.log)
        self._timelines = {tag: kept.timelines.get(tag, FeedTimeline()) for tag in tags}
        self._breaches = {tag: kept.breaches.get(tag) for tag in tags}
        self._state = FlexState(self._timelines, self._breaches)
        self._state.write(self.folder)
        self._ramps = {tag: FeedRamp() for tag in tags}
        self._wakers = {tag: asyncio.Event() for tag in tags}
        self._plans = {tag: LoggedPlan(self.link, id) for tag, id in tags.items()}
        self._replays = ReplayGuard(self.folder, self.settings.reused_signatures, self.log)
        self._received = 0
        self._heard_s = -math.inf
        """When the last message that changed a target was sent."""
        self._logged = dict.fromkeys(tags, -1)
        """By feed: how many of the messages received so far have their effect in the log."""
        self._compared: set[str] = set()
        """The feeds whose file has been held against the cluster's limit."""
        self._untaken: set[str] = set()
        """Those whose last limit the cluster is not known to have taken."""
        self._overtaken: dict[str, list[LoadTarget]] = {tag: [] for tag in tags}
        """By feed: targets that a lower one has replaced since the last limit was sent."""
        self._newly_set: set[str] = set()
        self._reported_s = -math.inf

    async def run(self) -> None:
        """Runs until it is cancelled. The limits that are in force then stay in force."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.link.run())
            tasks.create_task(self.link.keep_checking_in("DSX", lambda: self.broker.is_caught_up))
            tasks.create_task(self.broker.run(self.receive))
            for tag in self.settings.feeds:
                tasks.create_task(self._follow(tag))
            while True:
                await asyncio.sleep(TICK_S)
                for waker in self._wakers.values():
                    waker.set()
                self.report()

    async def _follow(self, tag: str) -> None:
        while await self._wakers[tag].wait():
            self._wakers[tag].clear()
            await self.dispatch(tag)
            self.broker.acknowledge(min(self._logged.values()))

    def receive(self, topic: str, payload: bytes) -> float | None:
        """Takes all of a message or none of it. Returns its Unix time, unless it is refused."""
        now_s, self._received = self.calendar(), self._received + 1
        for waker in self._wakers.values():
            waker.set()
        try:
            command = messages.read_command(topic, payload, self.keys, now_s)
            changed = self._replays.admitted(command, self._timelines, now_s)
        except ValueError as error:
            self.log("message_refused", topic=topic, why=str(error)[:LONGEST_CAUSE])
            return None
        if changed:
            for tag, timeline in changed.items():
                self._note_step(tag, self._timelines[tag].since(now_s)[0], timeline.since(now_s)[0])
            self._timelines.update(changed)
            self._heard_s = min(command.origin.time_us / 1e6, now_s)
            self._save()
            self.log("message_taken", id=command.origin.id, feeds=list(changed))
            self._newly_set.update(changed)
            self._reported_s = -math.inf
        else:
            ours = any(map(command.for_feed, self._timelines))
            why = "it is a repeat, or too late" if ours else "it names no feed of dsx.feeds"
            self.log("message_ignored", id=command.origin.id, why=why)
        return command.origin.time_us / 1e6

    def _note_step(self, tag: str, old: LoadTarget, new: LoadTarget) -> None:
        steps = self._overtaken[tag]
        steps[:] = [step for step in steps if step.limit_mw > new.limit_mw]
        if new.limit_mw < old.limit_mw < math.inf and len(steps) < MOST_OVERTAKEN:
            steps.append(old)

    async def dispatch(self, tag: str) -> None:
        """Puts the feed's present limit into the log, and then its targets to come."""
        id, plan, received = self.settings.feeds[tag], self._plans[tag], self._received
        try:
            if reading := self.link.reading(id):
                await plan.refresh(reading)
                await self._send_limit(tag, reading)
                await plan.log(self._timelines[tag].since(self.calendar()))
        except ApiError as error:
            self.log.rarely("limit_not_taken", id=id, why=error.message)
        else:
            # A feed that is not booked has nothing to log, and must hold up no other.
            if self.link.has_answered:
                self._logged[tag] = received

    async def _send_limit(self, tag: str, reading: LimitReading) -> None:
        """Sends the limit that the feed's targets call for, unless the cluster has it already.

        It raises none while the broker may hold a message, which could extend the present target.
        """
        id, deadline_s = self.settings.feeds[tag], reading.standing.request.deadline_s
        known = self._compared_with(tag, reading)
        latest = reading.latest
        # By a clock that is behind the leader's, its target would not be called for yet.
        if latest and latest.by_plan and self.calendar() >= latest.taken_at.timestamp():
            known = known.lowered(latest.limit_mw or 0.0, reading.number)
        timeline = known.advanced(self.calendar(), deadline_s, reading.number)
        limit = timeline.limit
        rises = limit and reading.limit_mw is not None and limit.limit_mw > reading.limit_mw
        waits = rises and not self._has_heard_all(timeline)
        if (kept := known if waits else timeline) is not self._timelines[tag]:
            self._timelines[tag] = kept
            self._save()
        if waits or limit is None or limit.number <= reading.number:
            return
        limit_mw = limit.limit_mw if math.isfinite(limit.limit_mw) else None
        sent_at = datetime.fromtimestamp(limit.sent_s, UTC)
        self._untaken.add(tag)
        await self._send_overtaken(tag, reading, limit)
        receipt = await self.link.send(id, limit_mw, limit.number, sent_at, mandatory=True)
        if receipt.latest.number != limit.number:
            raise ApiError("conflict", "another sender's limit has a higher number")
        self._untaken.discard(tag)

    async def _send_overtaken(self, tag: str, reading: LimitReading, last: NumberedLimit) -> None:
        """Each step on the way down is due sooner than `last`, unless that is overdue itself."""
        id, deadline_s = self.settings.feeds[tag], reading.standing.request.deadline_s
        steps = self._overtaken[tag]
        for step in steps.copy() if self.calendar() < last.sent_s + deadline_s else ():
            number = step.origin.time_us
            lowers = last.limit_mw < step.limit_mw < (reading.limit_mw or math.inf)
            if lowers and reading.number < number < last.number:
                sent_s = min(max(step.start_s - deadline_s, number / 1e6), self.calendar())
                sent_at = datetime.fromtimestamp(sent_s, UTC)
                try:
                    await self.link.send(id, step.limit_mw, number, sent_at, mandatory=True)
                except ApiError as error:
                    if error.code == "unavailable":  # Any other must not hold up the lower limit.
                        raise
        steps.clear()

    def _has_heard_all(self, timeline: FeedTimeline) -> bool:
        """Whether every message has come that was sent before the present target began."""
        now_s = self.calendar()
        since_s = timeline.since(now_s)[0].start_s
        return self.broker.is_caught_up and (
            self._heard_s >= since_s or self.broker.has_answered_since(since_s, now_s)
        )

    def _compared_with(self, tag: str, reading: LimitReading) -> FeedTimeline:
        """If our file is lost or old, the cluster has a limit that is newer than all in it.

        That shows at the first reading. A limit that outranks ours later is another sender's.
        If the log has a plan, that says what the file lacks, and nothing has to be guessed.
        """
        timeline, latest = self._timelines[tag], reading.latest
        is_first = tag not in self._compared
        self._compared.add(tag)
        if logged := self._plans[tag].targets if is_first else []:
            timeline, is_first = timeline.recovering(logged, self.calendar()), False
        if timeline.limit and timeline.limit.number == reading.number:
            self._untaken.discard(tag)
        if latest is None or not timeline.is_behind(reading.number):
            return timeline
        if planned := [
            x.limit_mw for x in logged if math.isclose(x.limit_mw, latest.limit_mw or 0)
        ]:
            timeline = timeline.lowered(planned[0], reading.number)  # We sent it, and must end it.
        if not is_first:
            return timeline.outnumbered(reading.number, send_again=tag in self._untaken)
        self.log("limit_adopted", feed=tag, limit_mw=latest.limit_mw, set_by=latest.set_by)
        # Our numbers are messages' times, and one more outranks a repeat of that very message.
        # Another sender's number can be anything, and must not outrank the messages to come.
        newest_us = round((latest.taken_at.timestamp() + messages.AHEAD_S) * 1e6)
        time_us = min(reading.number + 1, newest_us)
        limit_mw = math.inf if latest.limit_mw is None else latest.limit_mw
        return timeline.adopting(reading.number, limit_mw, time_us, self.calendar())

    def report(self) -> None:
        """DSX Flex cannot mark a figure as stale, so a feed with no fresh one is left out."""
        readings = {tag: self.link.reading(id) for tag, id in self.settings.feeds.items()}
        fresh = {tag: each for tag, each in readings.items() if each and each.is_fresh}
        if fresh and self.broker.is_connected:
            self._report_status(fresh)
            for tag, reading in fresh.items():
                self._report_breach(tag, reading)

    def _report_status(self, readings: dict[str, LimitReading]) -> None:
        now_s = self.calendar()
        logged = {tag for tag in readings if self._logged[tag] == self._received}
        events = {
            tag: "target_set"
            if tag in self._newly_set & logged
            else self._ramps[tag].event(reading)
            for tag, reading in readings.items()
        }
        if not any(events.values()) and 0 <= now_s - self._reported_s < HEARTBEAT_S - TICK_S:
            return
        self._newly_set -= logged
        self._reported_s = now_s
        feeds = {}
        for tag, reading in readings.items():
            present, *later = self._timelines[tag].since(now_s)
            targets = [present, *(later if tag in logged else self._plans[tag].among(later))]
            feeds[tag] = feed_state(targets, reading, self._ramps[tag], events[tag] or "periodic")
        at = min(reading.at for reading in readings.values())
        cause = max((x.newest for x in self._timelines.values()), key=lambda x: x.time_us)
        self._publish(messages.STATUS, {"snapshot_time": at, "feeds": feeds}, cause)

    def _report_breach(self, tag: str, reading: LimitReading) -> None:
        before = self._breaches[tag]
        after = judge_breach(before, self._timelines[tag].since(self.calendar())[0], reading)
        if after != before and (breach := after or before):
            status = "resolved" if after is None else "escalated" if before else "active"
            alert = breach_alert(tag, breach, status, reading)
            self._publish(messages.BREACH, alert, breach.target.origin)
            self.log(f"breach_{status}", feed=tag, power_mw=reading.power_mw)
            self._breaches[tag] = after
            self._save()

    def _publish(
        self, channel: messages.FlexChannel, data: messages.Json, cause: TargetOrigin
    ) -> None:
        agent = self.settings.agent
        payload = messages.cloud_event(agent, channel, data, cause, self.keys)
        self.broker.publish(messages.agent_topic(agent, channel), payload, channel.qos)

    def _save(self) -> None:
        try:
            self._state.write(self.folder)
        except OSError as error:  # A full disk must not keep a target from being obeyed.
            self.log.rarely("state_not_saved", why=str(error))
