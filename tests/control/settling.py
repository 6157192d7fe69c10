"""Waiting out a simulated site's first measurements."""

from wattlease.control.limits import BASELINE_S

LONGEST_S = 300


def settle(world, cluster, at_least_s=0):
    """Until every job has been measured, and the baseline has none of that left in it."""
    began = busy_at = world.now
    while world.now < min(max(busy_at + BASELINE_S + 1, began + at_least_s), began + LONGEST_S):
        world.run_for(0.5)
        leader = (host := cluster.leader()) and host.core.leader
        scouting = leader and leader.smoother.is_scouting(host.clock.read())
        if not leader or leader.probes.busy or leader.ramp.waiting or scouting:
            busy_at = world.now
