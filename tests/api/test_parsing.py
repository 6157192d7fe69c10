"""Whatever arrives, the parser gives a clear error or a request that the cluster can carry."""

import json

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from wattlease.api.errors import ApiError
from wattlease.api.parsing import MAX_MESSAGE, parse, rest_type
from wattlease.api.routes import ROUTE_OF, ROUTES
from wattlease.model import api

SEEDED = settings(derandomize=True, deadline=None, max_examples=500, database=None)

texts = st.text(st.characters(exclude_categories=()), max_size=20)
numerals = (st.integers() | st.floats()).map(str)
times = st.builds(
    lambda at, zone: at.isoformat() + zone, st.datetimes(), st.sampled_from(["", "Z", "-23:59"])
)
values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | texts | times,
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(texts, inner, max_size=3),
    max_leaves=4,
)
EVENT = {"id": "e", "deadline_s": 1, "hold_s": 1, "drop_mw": 1, "start": None, "hall": None}
SPEC = {"workload": "w", "command": ["x"], "env": {}, "servers": 1, "weight": 1, "on_exit": None}


def check(route, path=(), query=(), body=b""):
    try:
        request = parse(route, dict(path), query, body)
    except ApiError as error:
        assert error.code == "invalid"
        assert 0 < len(error.message.encode()) < 8 * MAX_MESSAGE
    else:
        wire = msgspec.msgpack.encode(request)
        assert msgspec.msgpack.decode(wire, type=api.Request) == request


@SEEDED
@given(st.sampled_from(sorted(EVENT)), values)
def test_an_event_with_one_odd_field(key, value):
    check(ROUTE_OF[api.SubmitEvent], body=json.dumps(EVENT | {key: value}).encode())


@SEEDED
@given(st.sampled_from(sorted(SPEC)), values)
def test_a_job_with_one_odd_field(key, value):
    body = {"id": "j", "spec": SPEC | {key: value}}
    check(ROUTE_OF[api.SubmitJob], body=json.dumps(body).encode())


@SEEDED
@given(st.integers(0, 90), st.integers(0, 5), st.binary(max_size=5))
def test_a_garbled_body(at, cut, noise):
    body = json.dumps(EVENT).encode()
    check(ROUTE_OF[api.SubmitEvent], body=body[:at] + noise + body[at + cut :])


@SEEDED
@given(st.sampled_from(ROUTES), st.data())
def test_any_path_and_query(route, data):
    path = {name: data.draw(texts) for name in route.path_fields}
    keys = st.sampled_from([*rest_type(route).__struct_fields__, "other"])
    check(route, path, data.draw(st.lists(st.tuples(keys, texts | numerals), max_size=2)))


@pytest.mark.parametrize(
    ("kind", "path", "body", "sentence"),
    [
        (
            api.SubmitJob,
            {},
            {"id": "j", "spec": SPEC | {"servers": 1024}},
            "a job can have at most 512 servers",
        ),
        (
            api.AmendEvent,
            {"id": "e"},
            {"revision": 1001},
            "an event can be amended at most 1,000 times",
        ),
        (api.SubmitEvent, {}, EVENT | {"hold_s": 1e6}, "`hold_s` must be at most 604,800"),
        (api.SubmitEvent, {}, EVENT | {"drop_mw": 0}, "`drop_mw` must be more than 0"),
        (api.SubmitEvent, {}, EVENT | {"id": "e" * 201}, "the length of `id` must be at most 200"),
    ],
)
def test_a_value_out_of_bounds_gets_a_sentence_that_names_the_limit(kind, path, body, sentence):
    with pytest.raises(ApiError) as refusal:
        parse(ROUTE_OF[kind], path, (), json.dumps(body).encode())
    assert refusal.value.message.startswith(sentence)


@pytest.mark.parametrize("at", ["9999-12-31T23:59:59-23:00", "0001-01-01T00:00:00+23:00"])
def test_a_time_that_utc_cannot_hold_is_turned_away(http, cluster, at):
    body = {"number": 1, "limit_mw": 1, "sent_at": at}
    answer = http.post("/v1/standing-limits/feed/limit", json=body)
    assert (answer.status_code, cluster.asked) == (400, []) and "out of range" in answer.text
