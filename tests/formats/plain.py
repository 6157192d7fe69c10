"""Stored values as JSON with every field named, so that two releases' readings can be compared."""

import msgspec

RETIRED = {
    *("slice_gap_mw", "slice_overshoot", "needs_slice_gap_mw", "resume_cost_s"),
    *("phase_s", "slice_terms", "stop", "stops", "last_sampled", "last_unsliced", "blur_w"),
    *("timers", "graces_s"),
}
"""Fields that served slices, measured stops and relays' timers, up to format 6."""


def plain(value):
    if isinstance(value, msgspec.Struct):
        return {name: plain(getattr(value, name)) for name in value.__struct_fields__}
    if isinstance(value, dict):
        return {str(key): plain(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [plain(item) for item in value]
    return None if value is msgspec.UNSET else msgspec.to_builtins(value)


def differences(old, new, place=""):
    """Where `new` lacks or changes something of `old` that is not retired. It may have more."""
    if isinstance(old, dict) and isinstance(new, dict):
        for key in (key for key in old if key in new or key not in RETIRED):
            yield from differences(old[key], new.get(key, "(absent)"), f"{place}/{key}")
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        for index, pair in enumerate(zip(old, new, strict=True)):
            yield from differences(*pair, f"{place}/{index}")
    elif old != new:
        yield f"{place}: {old!r} became {new!r}"
