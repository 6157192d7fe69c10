"""The validator's refusals of values that are out of bounds, as sentences."""

import re

_BOUND = re.compile(
    r"Expected `(?P<kind>[\w |]+)` (?:of length )?(?P<sign>[<>]=?) (?P<bound>[-+.\de]+)"
    r" - at `\$\.(?P<field>.+)`"
)
_SIGNS = {"<=": "at most", "<": "less than", ">=": "at least", ">": "more than"}
_LIMITS = {
    "servers": "a job can have at most {} servers",
    "revision": "an event can be amended at most {} times: submit a new one, and cancel this",
}
"""For bounds that are limits of the product, and no slip of the hand."""


def in_words(error: Exception) -> str | None:
    """None for any other error."""
    if (found := _BOUND.fullmatch(str(error))) is None:
        return None
    kind, sign, field = found["kind"], found["sign"], found["field"]
    bound = f"{float(found['bound']):,.15g}"
    if (kind, sign) == ("int", "<=") and (limit := _LIMITS.get(field.removeprefix("spec."))):
        return limit.format(bound)
    if kind not in ("int", "float"):
        return f"the length of `{field}` must be {_SIGNS[sign]} {bound}"
    return f"`{field}` must be {_SIGNS[sign]} {bound}"
