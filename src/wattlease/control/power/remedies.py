"""What to change so that more can be promised. Each "limited by" begins with one of these."""

from enum import StrEnum


class Remedy(StrEnum):
    EASE_BOOKING = "choose another time, or ease the booking that is in the way"
    RESTART_ADAPTER = "restart the scheduler's adapter"
    TAKE_CONTROL = "put more servers under control"
    ALLOW_THROTTLES = (
        "let more jobs be throttled, await untried throttles, or allow a longer deadline"
    )
    GIVE_NOTICE = "give more notice, so that jobs which checkpoint can be parked"
    DEEPEN_THROTTLES = "lower jobs' least_run, or switch off idle servers"

    def before(self, causes: str) -> str:
        return f"for more, {self.value}; {causes}"


def led_by_remedy(finding: str, limited_by: str) -> str:
    """A finding with its causes. If those begin with a remedy, that stays in front."""
    for remedy in Remedy:
        if limited_by.startswith(lead := remedy.before("")):
            return remedy.before(f"{finding}: {limited_by.removeprefix(lead)}")
    return f"{finding}: {limited_by}"
