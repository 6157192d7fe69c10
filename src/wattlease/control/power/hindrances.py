"""What keeps load out of an offer, and what would free it. docs/offers.md explains each."""

from wattlease.control.power.remedies import Remedy
from wattlease.model.offer_limits import Hindrance

# The parts of a floor.
IDLE = Hindrance("idle", "what servers draw with no work", Remedy.SWITCH_OFF)
NO_JOBS = Hindrance("no_jobs", "servers at idle, since no job is running", Remedy.RUN_JOBS)
LEAST_RUN = Hindrance("least_run", "throttled jobs, at their least share", Remedy.LOWER_LEAST_RUN)
FALLING = Hindrance("deadline", "load that has not fallen by the deadline", Remedy.ALLOW_TIME)
UNMEASURED = Hindrance("unmeasured", "caps and throttles not yet timed", Remedy.AWAIT_TIMING)
NO_THROTTLE = Hindrance("no_throttle", "jobs whose servers have no throttle", Remedy.FIT_THROTTLES)
FULL_SPEED = Hindrance("full_speed", "jobs that run at full speed", Remedy.ALLOW_CAPS)
LEAST_SPEED = Hindrance("least_speed", "jobs that keep a least speed", Remedy.LOWER_LEAST_SPEED)
ONLY_CAPS = Hindrance("only_caps", "jobs that allow only caps", Remedy.ALLOW_PAUSES)
UNREADABLE = Hindrance("unreadable", "servers that cannot be metered or capped", Remedy.MEND)
SHADOW = Hindrance("shadow", "servers in shadow mode, at their peak", Remedy.TAKE_CONTROL)
UNHEARD = Hindrance("scheduler", "jobs that the scheduler may start unseen", Remedy.RESTART_ADAPTER)
CUT_OFF = Hindrance("cut_off", "cover for cut-off servers", Remedy.AWAIT_LEASES)
STATED_BUDGET = Hindrance(
    "fault_budget", "cover for the site's larger fault budget", "state a smaller one"
)
FAILURES = Hindrance("failures", "cover for failed caps, throttles and meters", Remedy.RATE_BETTER)
SWINGS = Hindrance("swings", "cover for jobs' swings", Remedy.SMOOTH)
REST_OF_SITE = Hindrance("rest_of_site", "the rest of the site", Remedy.CUT_OTHER_LOAD)

# What lies between a floor and an offer.
UNREAD = Hindrance(
    "unread", "load that unread servers leave in doubt", "give baseline_mw or a limit"
)
PARKED = Hindrance("parked", "saved by switching servers off", Remedy.GIVE_NOTICE)
BOOKED = Hindrance("booked", "kept for other bookings", Remedy.EASE_BOOKING)
SOLD = Hindrance("programmes", "owed to other programmes", Remedy.EASE_BOOKING)
SLOW_RELAYS = Hindrance("relays", "servers that could not confirm in time", Remedy.ADD_RELAYS)
MINUTE_RAMP = Hindrance("minute_ramp", "more than ramp_mw_per_min lets fall", Remedy.ALLOW_TIME)
LATE_CAPS = Hindrance("late_caps", "cover for caps that bite late", Remedy.ALLOW_TIME)
OWN_DIPS = Hindrance("dips", "kept for jobs' saves and for smoothing", Remedy.SHRINK_DIPS)
RETURNING = Hindrance("returning", "load that was held down or is moving", Remedy.AWAIT_LOAD)
TO_COME = Hindrance("to_come", "load that is sure to be there by then", Remedy.AWAIT_LOAD)

# These are no parts of a baseline, but can be why nothing is firm.
LOW_BASELINE = Hindrance(
    "low_baseline",
    "a baseline that is far under what the jobs may draw",
    "wait until jobs that have just started are in the baseline, or correct the workloads' busy_w",
)
LIGHT_JOBS = Hindrance(
    "light_jobs", "a baseline that is hardly above idle power", "wait until jobs draw more"
)
