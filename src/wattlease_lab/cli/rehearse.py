"""`wattlease rehearse`: put a simulated site through a grid program's test."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.event_terms import megawatts
from wattlease.cli.reserve_terms import preset_named
from wattlease.cli.terminal import Exit, Format, FormatOption, show, stack, styled, table
from wattlease_lab.cli.drill import ServersOption, read_scenario, run_locally

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.presets import Preset
    from wattlease_lab.checks.findings import Finding
    from wattlease_lab.checks.programs import RuleResult
    from wattlease_lab.record import DrillRecord
    from wattlease_lab.scenario.schema import Scenario


def command(
    preset_name: Annotated[str, typer.Argument(metavar="PRESET", help="See `reserve presets`.")],
    scenario_file: Annotated[
        Path,
        typer.Argument(metavar="SCENARIO", help="A site file, or a scenario without its events."),
    ],
    power: Annotated[
        str | None, typer.Option(metavar="POWER", help="To book.", show_default="the whole offer")
    ] = None,
    faults: Annotated[
        bool, typer.Option("--faults", help="Spend the fault budget as the frequency falls.")
    ] = False,
    out: Annotated[
        Path | None,
        typer.Option(help="Use real processes, not the simulator, and keep the record here."),
    ] = None,
    servers: ServersOption = None,
    output: FormatOption = Format.TEXT,
) -> None:
    """Rehearse a site against a preset, and say pass or fail for each rule."""
    from wattlease_lab.checks.programs import rule_results
    from wattlease_lab.scenario.rehearsal import rehearsal

    preset, mw = preset_named(preset_name), megawatts("--power", power)
    scenario = rehearsal(read_scenario(scenario_file, servers), preset, mw, faults)
    record, findings = _drill(scenario, out) if out else _simulate(scenario)
    results = rule_results(record, preset, findings)
    show(results, output, lambda _: _render(scenario, preset, results))
    raise typer.Exit(Exit.OK if all(each.passed for each in results) else Exit.FAILED)


def _drill(scenario: "Scenario", out: Path) -> "tuple[DrillRecord, list[Finding]]":
    from wattlease_lab.backends.local.cluster import Options
    from wattlease_lab.backends.local.run import run_drill
    from wattlease_lab.record import read_record

    result = run_locally(run_drill(scenario, out, Options()))
    return read_record(out), result.findings


def _simulate(scenario: "Scenario") -> "tuple[DrillRecord, list[Finding]]":
    from wattlease_lab.backends.simulated.plan import SimPlan
    from wattlease_lab.backends.simulated.run import Run

    run = Run(SimPlan(scenario))
    findings = run.play().violations
    return run.record, findings


def _render(
    scenario: "Scenario", preset: "Preset", results: "list[RuleResult]"
) -> "RenderableType":
    words = {True: styled("pass", "green"), False: styled("FAIL", "bold red")}
    hold_s = scenario.reserves[0].hold_s
    cut_short = f" The hold was cut from {preset.hold_s:g} s to {hold_s:g} s."
    return stack(
        styled(f"{scenario.name}, {scenario.servers:,} servers: {preset.title}", "bold"),
        table(("", "RULE", "MEASURED"), ((words[x.passed], x.rule, x.measured) for x in results)),
        styled(f"Unverified: {preset.unverified}{cut_short * (hold_s < preset.hold_s)}", "dim"),
    )
