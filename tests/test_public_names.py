"""Names that a released manual told users to import."""

from pkgutil import resolve_name

import pytest


@pytest.mark.parametrize(
    "name",
    [
        "api:ApiError",
        "api:AsyncClient",
        "api:Client",
        "api:Profile",
        "drill.checks:judge",
        "drill.local.cluster:Options",
        "drill.record:read_record",
        "drill.sandbox:Sandbox",
        "drill.sandbox:small_scenario",
        "drill.script:terms_of",
        "job:Job",
        "model.api:EventRequest",
    ],
)
def test_it_can_still_be_imported(name):
    assert resolve_name(f"wattlease.{name}").__name__ == name.partition(":")[2]
