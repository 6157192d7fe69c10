"""Refuses an option that is given twice, of which the parser would silently take the last."""

from collections import Counter
from typing import TYPE_CHECKING

from typer.core import TyperGroup, TyperOption

from wattlease.cli.terminal import fail

if TYPE_CHECKING:
    from typer._click import Command, Context


def refuse_repeats(command: "Command", words: list[str], parent: "Context") -> None:
    """`words` follow the command's name. Any other mistake in them is left to the command."""
    trial = command.context_class(
        command, parent, resilient_parsing=True, **command.context_settings
    )
    _, rest, given = command.make_parser(trial).parse_args(list(words))
    for option, count in Counter(given).items():
        if count > 1 and isinstance(option, TyperOption) and _keeps_only_the_last(option):
            names = " or ".join((*option.opts, *option.secondary_opts))
            fail(f"{names} is given {count} times, and takes one value: give it once")
    if isinstance(command, TyperGroup) and rest and (inner := command.get_command(trial, rest[0])):
        refuse_repeats(inner, rest[1:], trial)


def _keeps_only_the_last(option: TyperOption) -> bool:
    """A list keeps every value, and a flag with no opposite has only one."""
    return bool(option.secondary_opts) if option.is_flag else not option.multiple
