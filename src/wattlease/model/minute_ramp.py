"""The figures behind `ramp_mw_per_min`, which limits a minute's rise and a minute's fall.

The limit is on the site's 10 s mean, and a change within 15 s may use only half of it. A *grace* is
the time that a server gets on top of each lease, so that leases end one after another.
journal/minute-ramp.md says how the shares below were chosen.
"""

MINUTE_S = 60.0
MEAN_S = 10.0
SUDDEN_S = 15.0
FALL_SHARE = 0.7
"""Of the limit: the pace of planned falls. A site with no leader owes at least half of the limit,
so this leaves as much room for a wrong estimate of a job's draw one way as the other."""
RISE_SHARE = 0.9
"""Of the limit: what a minute's rises may add up to. The rest is for jobs' own swings."""
USUAL_STEP = 0.1
"""Of the limit: what the leader moves at one time, where it can choose."""
LARGEST_STEP = 1 / 3
"""Of the limit. A larger step would leave no room for the rest of its 15 s."""
MOST_GRACE_S = 7200.0
"""No site may need a longer grace. A guard takes a later time than this for a damaged one."""


def fall_w_per_s(mw_per_min: float) -> float:
    return FALL_SHARE * mw_per_min * 1e6 / MINUTE_S
