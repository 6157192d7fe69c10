# A fleet's easing did not reach its sites

**Found by** a model tester, on real fleets.

| how it showed | cause | fix |
| --- | --- | --- |
| After an easing to 294 kW, all 48 jobs stayed parked and the fleet drew 0.7 kW. Cover was never given back. Queued jobs did not start under a raised limit. | Shares were moved only to save work, and sites' prices cover only running jobs. | Room under the target is given back whether or not any price shows a gain. |
| After an easing to 10 kW, 102 kW stayed shed until the time of a deeper step that the easing had dropped. | Nothing was split again while one split waited to hand over to the next. | If the newest holds are due later than the present target is, the event is split again at once. |

**Tests.** `tests/fleet/test_moves.py`.

**Cost.** One more hold at each site after an easing that no job needed.

**Rejected.** To give spare room first to sites that have waiting jobs would leave the others with none for jobs that come later, and a scheduler's queue is not visible to its site. It is divided by each site's distance from its peak.
