"""What a job's owner asks for in its comment, such as `wattlease:pause=never,weight=2`."""

import re
from typing import NamedTuple

import msgspec

from wattlease.adapters.common.rules import Rule
from wattlease.model.site import Site

_PAIR = r"[\w-]+\s*=\s*[^\s,;]*"
COMMENT = re.compile(
    rf"(?<![\w/-])wattlease:\s*((?:{_PAIR}|[^\s,;]*)(?:[\s,;]+{_PAIR}|[,;][^\s,;]*)*)",
    re.IGNORECASE,
)
_ITEM = re.compile(rf"{_PAIR}|[^\s,;]+")


class Wishes(NamedTuple):
    rule: Rule
    mistakes: list[str]


def read_comment(comment: str, site: Site) -> Wishes:
    """Each key counts by itself, so that one mistake undoes no other wish."""
    rule, mistakes, found = Rule(), [], COMMENT.search(comment)
    for item in _ITEM.findall(found[1]) if found else ():
        name, _, value = (part.strip(" \t\"'") for part in item.partition("="))
        name = name.lower().replace("-", "_")
        try:
            rule = rule.under(_wish(name, value).checked(site))
        except ValueError as error:
            mistakes.append(f"{item}: {error}")
            if (name == "pause" and value != "step") or "never" in (name, value.lower()):
                rule = rule.under(Rule(pause="never"))  # Nobody writes this to ask for the default.
    return Wishes(rule, mistakes)


def _wish(name: str, value: str) -> Rule:
    if name == "workload":
        return msgspec.convert({name: value}, Rule)
    meant = float(value[:-1]) / 100 if value.endswith("%") else value.lower()
    return msgspec.convert({name: meant}, Rule, strict=False)
