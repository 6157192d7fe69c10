"""Knows a unit that is a multiple of one of ours, such as `1000 kWh`."""

import re
from functools import lru_cache

NUMERALS = "\u767e\u5343\u4e07\u842c"
"""100, 1,000 and 10,000. Japan's grids publish their load in the last, times a kilowatt."""
_STARTS, _ENDS = r"(?<![^\W_])", r"(?![^\W_])"
_UNIT = "[km]?wh?"
_POWER_OF_TEN = (
    r"(?:1(?:[,. '\u2019]?0)+|0[.,]0*1|['\u2019]?000(?:['\u2019]?s)?"
    r"|10(?:\^-?\d|\u207b?[\u00b2\u00b3\u2076])|1e[-+]?\d+)"
)
_WORDS = (
    "ten|tenth|hundred|hundredth|thousand|million|mille|millier|miles"
    "|tausend|tusen|duizend|tsd|mio|lakh|crore"
)
_FORMS = (
    # `1000 kWh`, but not `00:10 kWh` or `Meter 10 kWh`.
    rf"{_STARTS}(?<![:.,#])(?<!meter )(?<!channel ){_POWER_OF_TEN}[ _()\[\]]*{_UNIT}{_ENDS}",
    # `kWh (000s)`, but not `kWh 10:00` or `kW (10 minutes)`.
    rf"{_STARTS}{_UNIT}[ _,(\[/]*(?:in )?{_POWER_OF_TEN}(?![\w:.,]|[ -]?(?:min|m\b))",
    rf"[(\[](?:in )?{_POWER_OF_TEN}[)\]]",
    # `x40`, `* 40` and `40 x`.
    rf"(?:{_STARTS}|(?<=[wh]))x ?\d|[*\u00d7\u00f7] ?\d|\d ?(?:[*\u00d7]|x{_ENDS})",
    rf"{_STARTS}(?:{_WORDS})s?{_ENDS}",
    rf"[{NUMERALS}] ?{_UNIT}",
)
_FACTOR = re.compile("|".join(_FORMS), re.IGNORECASE)


@lru_cache(maxsize=256)
def has_factor(text: str) -> bool:
    return bool(_FACTOR.search(text))


def without_factor(text: str) -> str:
    """The letters that are left: at most a unit, if the text names nothing else."""
    return re.sub(r"\b(?:in|of)\b|[\W\d_]", "", _FACTOR.sub(" ", text))
