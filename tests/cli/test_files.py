"""`wattlease files` writes out what a site needs besides the program."""

import os
import tomllib
from pathlib import Path

from typer.testing import CliRunner

from wattlease.cli.main import app

ROOT = Path(__file__).parents[2]


def run(*words):
    return CliRunner().invoke(app, list(map(str, words)))


def contents(path, under=Path()):
    files = [x for x in (path, *path.rglob("*")) if x.is_file()]
    return {under / x.relative_to(path): x.read_bytes() for x in files}


def test_it_writes_what_the_wheel_is_told_to_carry(tmp_path):
    build = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["hatch"]["build"]
    carried = {}
    for source, target in build["targets"]["wheel"]["force-include"].items():
        carried |= contents(ROOT / source, Path(target).relative_to("wattlease/deploy"))
    assert run("files", tmp_path).exit_code == 0
    assert contents(tmp_path) == carried
    assert {Path("alerts.yml"), Path("wattlease-agent.service")} < set(carried)
    assert os.access(tmp_path / "wattlease-slurm-prolog", os.X_OK)
    assert run("check", tmp_path / "site.toml").exit_code == 0


def test_a_second_run_keeps_edits_and_links_and_restores_what_is_missing(tmp_path):
    run("files", tmp_path)
    (tmp_path / "alerts.yml").write_text("mine")
    (tmp_path / "inventory.csv").unlink()
    (tmp_path / "site.toml").unlink()
    (tmp_path / "site.toml").symlink_to(tmp_path / "nowhere")
    lines = run("files", tmp_path).output.splitlines()
    said = {Path(line).name: line.split()[0] for line in lines if str(tmp_path) in line}
    assert {name: word for name, word in said.items() if word != "unchanged"} == {
        "alerts.yml": "kept",
        "site.toml": "kept",
        "inventory.csv": "written",
    }
    assert (tmp_path / "alerts.yml").read_text() == "mine"
    assert not (tmp_path / "nowhere").exists()


def test_a_file_in_place_of_the_folder_is_named_and_left(tmp_path):
    (tmp_path / "taken").write_text("mine")
    result = run("files", tmp_path / "taken")
    assert result.exit_code == 1 and "taken" in result.output
    assert (tmp_path / "taken").read_text() == "mine"


def test_the_relays_unit_gives_its_folder_by_the_environment(monkeypatch):
    unit, started = (ROOT / "deploy" / "wattlease-relay@.service").read_text(), []
    [words] = [line.split()[1:] for line in unit.splitlines() if line.startswith("ExecStart=")]
    assert [word for word in words if word.startswith("--")] == ["--keys"]
    assert "StateDirectory=wattlease/%i" in unit
    monkeypatch.setenv("STATE_DIRECTORY", "/var/lib/wattlease/relay1")
    monkeypatch.setattr("wattlease.cli.run._identify", lambda *_: ())
    monkeypatch.setattr("wattlease.daemons.relay.run_relay", lambda state: started.append(state))
    assert (run(*words).exit_code, started) == (0, [Path("/var/lib/wattlease/relay1")])
