# An admitted event left a reserve short

**Found** as a limit that the manual stated. To find its causes, 58 simulated runs put events of 4 to 10 s beside a reserve, with slow caps, 2 to 6 stuck caps of 20, a killed leader, or a hasty amendment. Stuck caps and failovers never took the baseline under what was kept. Slow caps did: on 16 servers whose caps take 3 or 5 s, the reserve could give only 87 to 103% at its worst moment. Amendments with 1 or 2.5 s of warning dipped up to 25 kW under a target of 107.

**Cause.** An agent reports a slow cap as failed, so the governor pauses jobs in its place, and then the cap bites too. And the rule against hasty events looked only at a request's own start and deadline.

**Fix.** An event's depth includes all that slow or untimed caps can give. The rule against hasty events goes by when the leader learned of the target, which covers amendments and starts in the past. See [footprints](../footprints.md).

**Cost.** Nothing where caps are as quick as rated. On those 16 servers, the event's lowest target beside the reserve rose from 64 to 87 kW, and the reserve could give 147% or more.

**Also tried or weighed.** To keep the reserve's jobs out of the governor's last resort would trade a short reserve for a missed event.

**Test.** `test_an_event_on_slow_caps_leaves_room_for_shedding_twice`, and `test_beside_a_reserve_an_amendment_needs_the_same_warning_as_an_event`, in `tests/control/power/test_footprints.py`.
