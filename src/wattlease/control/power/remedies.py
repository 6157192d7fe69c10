"""What to change so that more can be promised. Each "limited by" begins with one of these."""

from enum import StrEnum

_FOR_MORE = "for more, "


class Remedy(StrEnum):
    EASE_BOOKING = "choose another time, or ease the booking that is in the way"
    RESTART_ADAPTER = "restart the scheduler's adapter"
    TAKE_CONTROL = "put more servers under control"
    ALLOW_THROTTLES = (
        "let more jobs be throttled, await untried throttles, or allow a longer deadline"
    )
    GIVE_NOTICE = "give more notice, so that jobs which checkpoint can be parked"
    DEEPEN_THROTTLES = "lower jobs' least_run, or switch off idle servers"
    SWITCH_OFF = "give servers power switches, and notice enough to switch them off"
    RUN_JOBS = "wait until jobs are running"
    LOWER_LEAST_RUN = "lower jobs' least_run"
    ALLOW_TIME = "allow a longer deadline"
    AWAIT_TIMING = "let the leader time them, which it does while jobs run and no event is near"
    FIT_THROTTLES = "run `wattlease doctor` on them, to see why"
    ALLOW_CAPS = "run fewer jobs with full_speed"
    LOWER_LEAST_SPEED = "lower those jobs' least_speed"
    ALLOW_PAUSES = "let those jobs be throttled, or give large ones a GPU throttle"
    MEND = "mend the servers that `wattlease node list` shows"
    AWAIT_LEASES = "allow a deadline by which their leases have ended, or lower safe_cap_w"
    RATE_BETTER = "use hardware that is rated to fail less, or allow time to try again"
    SMOOTH = "smooth the jobs that swing most"
    CUT_OTHER_LOAD = "lower the load that is not servers"
    ADD_RELAYS = "add relays, or allow a longer deadline"
    SHRINK_DIPS = "run fewer large jobs that save or are smoothed"
    AWAIT_LOAD = "wait until that load is in the baseline"

    def before(self, causes: str) -> str:
        return f"{_FOR_MORE}{self.value}; {causes}"


def led_by_remedy(finding: str, limited_by: str) -> str:
    """A finding with its causes. If those begin with a remedy, that stays in front."""
    lead, causes = _split(limited_by)
    return f"{lead}{finding}: {causes}"


def led_by(remedy: str, cause: str, limited_by: str) -> str:
    """With this remedy in place of its own, and one more cause in front."""
    return f"{_FOR_MORE}{remedy}; {cause}; {_split(limited_by)[1]}"


def _split(limited_by: str) -> tuple[str, str]:
    end = limited_by.index("; ") + 2 if limited_by.startswith(_FOR_MORE) else 0
    return limited_by[:end], limited_by[end:]
