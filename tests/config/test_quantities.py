import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from wattlease.config import quantities as q


@pytest.mark.parametrize(
    ("parse", "text", "value"),
    [
        (q.watts, "7.4kW", 7400),
        (q.watts, " 6\N{NO-BREAK SPACE}MW ", 6e6),
        (q.seconds, "500ms", 0.5),
        (q.seconds, "1h30m", 5400),
        (q.gigabytes, "1GiB", 1.073741824),
        (q.share, "3%", 0.03),
        (q.watts_per_s, "25kW/s", 25_000),
        (q.gigabytes_per_s, "1.5 TB/s", 1500),
    ],
)
def test_reads_exactly(parse, text, value):
    assert parse(text) == value


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("6", "no unit"),
        ("-6MW", "negative"),
        ("6mW", "unknown unit"),
        ("6MWh", "unknown unit"),
        ("7,400W", "comma"),
        ("7 400W", "not a number"),
        ("1.2.3W", "not a number"),
        ("1MW1kW", "not a number"),
        ("1e3W", "not a number"),
        ("NaNW", "not a number"),
        ("", "not a number"),
        ("9" * 400 + "W", "at most"),
    ],
)
def test_names_the_fault(text, cause):
    with pytest.raises(q.QuantityError, match=cause):
        q.watts(text)


@settings(derandomize=True, max_examples=500)
@given(st.text("0123456789.,-e kWMmshd"))
def test_any_text_is_a_finite_time_or_an_error(text):
    try:
        assert 0 <= q.seconds(text) < math.inf
    except q.QuantityError as error:
        assert str(error)
