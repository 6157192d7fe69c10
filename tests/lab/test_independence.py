"""The checks and the plant read the product's settings, and none of its sums."""

import ast
from pathlib import Path

import pytest

import wattlease_lab
from wattlease.model import site, timing
from wattlease_lab import promised

LAB = Path(wattlease_lab.__file__).parent
SIMULATED = "allowances cluster commitments draw healing judging offers oracles windows"
JUDGES = [
    *LAB.glob("checks/*.py"),
    *LAB.glob("plant/*.py"),
    LAB / "faults/leaseless.py",
    LAB / "backends/multihost/verdict.py",
    *(LAB / f"backends/simulated/{name}.py" for name in SIMULATED.split()),
]
SUMS = {
    name
    for kind in (timing.Timing, timing.Ratings, site.ServerType, site.Workload)
    for name in vars(kind)
    if not name.startswith("_") and name not in (*kind.__struct_fields__, "check")
}
LIMITS = {name for module in (site, timing) for name in vars(module) if name.isupper()}


def borrowed(source):
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.ImportFrom) and node.module.startswith("wattlease."):
            yield from LIMITS & {alias.name for alias in node.names}
        elif isinstance(node, ast.Attribute) and ast.unparse(node.value) != "promised":
            yield from SUMS & {node.attr}


@pytest.mark.parametrize("path", JUDGES, ids=lambda path: str(path.relative_to(LAB)))
def test_no_figure_is_borrowed(path):
    assert list(borrowed(path.read_text())) == []


def test_a_borrowed_figure_is_found():
    source = "from wattlease.model.site import TARGET_SLACK\nsite.timing.failover_s"
    assert list(borrowed(source)) == ["TARGET_SLACK", "failover_s"]


def test_the_default_settings_give_the_documented_times():
    assert promised.self_cap_s(timing.Timing(), timing.Ratings()) == 9.25
    assert promised.cap_check_s(timing.Ratings()) == 2.5
