"""DSX Flex 1.7 on the wire: reading a command, and wrapping what we publish in a CloudEvent."""

import math
import secrets
from datetime import UTC, datetime
from typing import Annotated, Any, Literal, NamedTuple
from uuid import UUID, uuid4

import msgspec
from msgspec import Meta, Struct

from wattlease.adapters.common.limit_link import MAX_MW
from wattlease.adapters.dsx.signing import FlexKeys, SignedData
from wattlease.adapters.dsx.timeline import LoadTarget, TargetOrigin
from wattlease.model.jobs import Name
from wattlease.model.reserves import Zoned

MAX_BYTES = 256 * 1024
AHEAD_S = 60.0
"""How fast a sender's clock may be. A message from further ahead would outrank all until then."""
NEVER_S = datetime(9000, 1, 1, tzinfo=UTC).timestamp()
"""Some senders write the last date that there is, to mean no end."""
PER_MW = {"watt": 1e6, "kilowatt": 1e3, "megawatt": 1.0}

Json = dict[str, Any]


class FlexChannel(NamedTuple):
    path: str
    type: str
    subject: str
    qos: int


STATUS = FlexChannel("powerstate/status", "grid.powerstate.status.v1", "powerstate", 1)
BREACH = FlexChannel("powerbreach", "grid.powerbreach.alert.v1", "powerbreach", 2)


class FlexCommand(NamedTuple):
    origin: TargetOrigin
    targets: list[tuple[list[str], LoadTarget]]
    """Each with the tags of its feeds. With none, it is for every feed."""
    signed: SignedData

    def for_feed(self, tag: str) -> list[LoadTarget]:
        return [target for tags, target in self.targets if not tags or tag in tags]


class _CloudEvent(Struct):
    specversion: Literal["1.0.2", "1.0"]  # CloudEvents' own libraries write the second.
    id: Name
    source: Name
    type: Literal["grid.loadtarget.set.v1"]
    time: Zoned
    datacontenttype: Literal["application/json"]
    subject: str
    traceparent: Annotated[
        str, Meta(pattern=r"^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}\Z")
    ]
    data: str | Json
    tracestate: Annotated[str, Meta(max_length=1024)] | None = None
    correlationid: UUID | None = None


class _FlexInterval(Struct):
    start_time: Zoned | None = None
    end_time: Zoned | None = None


class _LoadConstraint(Struct):
    value: Annotated[float, Meta(gt=0)]
    unit: Literal["watt", "kilowatt", "megawatt"]


class _FlexStrategy(Struct):
    best_effort: bool = False


class _TargetRequest(Struct):
    interval: _FlexInterval
    load_constraint: _LoadConstraint | None
    feed_tags: list[str] | None = None
    strategy: _FlexStrategy | None = None


class _SetLoadTarget(Struct):
    targets: Annotated[list[_TargetRequest], Meta(min_length=1)]


def command_topic(sender: str) -> str:
    return f"grid/v1/isv/{sender}/loadtarget/set"


def agent_topic(agent: str, channel: FlexChannel) -> str:
    return f"grid/v1/dsx-flex-agent/{agent}/{channel.path}"


def read_command(topic: str, payload: bytes, keys: FlexKeys, now_s: float) -> FlexCommand:
    """Raises `ValueError`, with the cause, unless all of the message is sound."""
    if len(payload) > MAX_BYTES:
        raise ValueError(f"it has {len(payload)} bytes, and the most is {MAX_BYTES}")
    try:
        event = msgspec.json.decode(payload, type=_CloudEvent)
        signed = _verified(event, topic, keys)
        data = msgspec.json.decode(signed.data, type=_SetLoadTarget)
    except RecursionError:
        raise ValueError("its JSON is nested too deeply") from None
    origin = _origin(event, now_s)
    targets = [(each.feed_tags or [], _target(each, origin, now_s)) for each in data.targets]
    return FlexCommand(origin, targets, signed)


def _verified(event: _CloudEvent, topic: str, keys: FlexKeys) -> SignedData:
    sender = event.source.removeprefix("//grid/v1/isv/")
    if topic != command_topic(sender):
        raise ValueError(f"its source, {event.source!r}, is not the sender that its topic names")
    if not isinstance(event.data, str):
        raise ValueError("its data is not signed")
    return keys.verify(sender, event.data)


def _origin(event: _CloudEvent, now_s: float) -> TargetOrigin:
    if not 0 < (time_s := event.time.timestamp()) <= now_s + AHEAD_S:
        raise ValueError(f"its time is {time_s - now_s:+.0f} s from ours: check both clocks")
    try:
        id = UUID(event.id)
    except ValueError:
        raise ValueError("its id is not a UUID") from None
    correlation_id = event.correlationid or id
    return TargetOrigin(
        id, round(time_s * 1e6), correlation_id, event.traceparent, event.tracestate
    )


def _target(request: _TargetRequest, origin: TargetOrigin, now_s: float) -> LoadTarget:
    start, end = request.interval.start_time, request.interval.end_time
    sent_s = min(origin.time_us / 1e6, now_s)
    start_s = start.timestamp() if start else sent_s
    end_s = end.timestamp() if end and end.timestamp() < NEVER_S else math.inf
    if start_s >= min(end_s, NEVER_S):
        raise ValueError("a target's end_time is not after its start")
    constraint = request.load_constraint
    limit_mw = constraint.value / PER_MW[constraint.unit] if constraint else math.inf
    if constraint and limit_mw > MAX_MW:
        raise ValueError(f"a target of {limit_mw:g} MW is over {MAX_MW:g} MW: check its unit")
    best_effort = bool(request.strategy and request.strategy.best_effort)
    return LoadTarget(max(start_s, sent_s), end_s, limit_mw, origin, best_effort)


def cloud_event(
    agent: str, channel: FlexChannel, data: Json, cause: TargetOrigin, keys: FlexKeys
) -> bytes:
    """It goes on with the trace of the command that caused it, if there was one."""
    trace_id, flags = secrets.token_hex(16), "00"
    if cause.traceparent:
        _, trace_id, _, flags = cause.traceparent.split("-")
    event = {
        "specversion": "1.0.2",
        "id": uuid4(),
        "source": f"//grid/v1/dsx-flex-agent/{agent}",
        "type": channel.type,
        "time": datetime.now(UTC),
        "datacontenttype": "application/json",
        "subject": channel.subject,
        "traceparent": f"00-{trace_id}-{secrets.token_hex(8)}-{flags}",
        "tracestate": cause.tracestate,
        "correlationid": cause.correlation_id if cause.traceparent else None,
        "data": keys.sign(msgspec.json.encode(data)),
    }
    return msgspec.json.encode({key: value for key, value in event.items() if value is not None})
