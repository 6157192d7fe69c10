"""A time is read as it was meant, or refused."""

from datetime import UTC, datetime

import pytest
import typer

from wattlease.cli.options import instant


@pytest.mark.parametrize(
    "text",
    ["2030-07-01T17.30Z", "2030-07-01T17,30Z", "2030-07-01T17:30.5Z", "2030-07-01T17:00+05.30"],
)
def test_a_dot_that_is_not_after_the_seconds_is_refused(text, capsys):
    with pytest.raises(typer.Exit):
        instant("--at", text)
    assert "17:30" in capsys.readouterr().err


@pytest.mark.parametrize("text", ["2030-07-01T17:30:05.25Z", "20300701T173005,25Z"])
def test_a_fraction_of_a_second_is_read(text):
    assert instant("--at", text) == datetime(2030, 7, 1, 17, 30, 5, 250_000, UTC)
