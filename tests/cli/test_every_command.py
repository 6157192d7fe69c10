"""What holds for all the commands: their place in `--help`, and options that are given twice."""

import re

import pytest
from typer.core import TyperGroup, TyperOption
from typer.main import get_command
from typer.testing import CliRunner

from wattlease.cli.main import TASKS, app

ROOT = get_command(app)
RIG = ["demo", "up", "drill", "rehearse", "simulate", "spread"]


def options(command, path=()):
    yield from ((path, each) for each in command.params if isinstance(each, TyperOption))
    for name, inner in command.commands.items() if isinstance(command, TyperGroup) else ():
        yield from options(inner, (*path, name))


def run(capsys, *words):
    """`--help` comes last, so that a command which is wrongly let through does nothing."""
    return ROOT.main([*words, "--help"], standalone_mode=False), capsys.readouterr().err


def test_help_lists_each_command_under_its_task_and_the_rigs_last():
    panels = CliRunner().invoke(app, ["--help"]).output.split("╭─ ")[2:]
    listed = {x.split(" ─")[0]: re.findall(r"(?m)^│ (\w+)", x) for x in panels}
    expected = {task: list(names) for task, names in TASKS.items()}
    assert list(listed.items()) == [*expected.items(), ("The test rig: simulated sites", RIG)]


def test_no_option_of_any_command_silently_takes_the_last_of_two_values(capsys):
    tried = set()
    for path, option in options(ROOT):
        name = option.opts[0]
        if option.secondary_opts:
            words = name, option.secondary_opts[0]
        elif option.is_flag or option.multiple:
            continue
        else:
            words = name, "a", f"{option.opts[-1]}=b"
        code, said = run(capsys, *path, *words)
        assert code == 2 and name in said and "is given 2 times" in said, (path, name)
        tried.add((*path, name))
    assert {("event", "submit", "--hall"), ("offer", "--hall"), ("drill", "--seed")} <= tried


@pytest.mark.parametrize(
    "words",
    [
        "statement 2027-01 --meter a.csv --meter b.csv",
        "event submit --mandatory --mandatory",
        "event submit --id --hall --hall a",
    ],
)
def test_a_list_a_plain_flag_and_a_value_that_looks_like_an_option_may_repeat(capsys, words):
    assert run(capsys, *words.split()) == (0, "")
