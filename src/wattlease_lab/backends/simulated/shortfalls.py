"""What hardware that is worse than its ratings can draw beyond any bound that rests on them."""

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease_lab.scenario.schema import Scenario


class Shortfalls:
    def __init__(self, scenario: Scenario) -> None:
        physics, kinds = scenario.physics, scenario.server_types
        cap_s, pause_s, meter_s = (
            max((getattr(physics, f"true_{name}") or 0.0) - getattr(physics, name), 0.0)
            for name in ("cap_settle_s", "pause_settle_s", "meter_lag_s")
        )
        pause_s += max((each.true_queue_s for each in scenario.workloads), default=0.0)
        self._late_s: float = max(cap_s, pause_s) + meter_s
        self._fans_share = physics.true_tail_share
        self._paused_w = np.array([(x.true_paused_w or x.idle_w) - x.idle_w for x in kinds], float)

    def excused_w(self, snapshot: SiteSnapshot) -> Floats:
        """By server: its slow fans, its draw while paused, and any change that is still under way.

        All three are 0 on hardware that is as rated.
        """
        inventory, ratings = snapshot.inventory, snapshot.ratings
        excused_w: Floats = self._paused_w[inventory.type] * ~(snapshot.run & snapshot.running)
        excused_w += self._fans_share * (inventory.peak_w - inventory.idle_w)
        if not self._late_s:
            return excused_w
        shown_s = ratings.cap_check_s + self._late_s + inventory.site.timing.renew_s
        changed_at = np.where(snapshot.silent, snapshot.lapse_at, snapshot.changed_at)
        return np.where(changed_at + shown_s > snapshot.now, inventory.peak_w, excused_w)
