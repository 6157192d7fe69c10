# An event's last resort paused every job beside a reserve

**Found by** a model's reading of the manual. On 12 simulated servers whose jobs take 1 s to pause, two stuck caps made an event with a target of 61 kW take the site to 14 kW. The reserve's `left_mw` fell to 27%.

**Cause.** When no order could be counted on to land in time, the governor gave every order that it had.

**Fix.** While a reserve waits for its trigger, the governor covers the excess once with caps and once with pauses, as it already did under a minute ramp. The same run now falls to 54 kW, and the reserve stays whole.

**A wrong guess.** Jobs that freeze at once never showed it, even with four caps stuck, because their pauses always count.

**Cost.** None was seen. If both covers fail, the next round sheds more, where before everything was already on its way.

**Test.** `tests/control/plan/test_last_resort_beside_a_reserve.py`. Its first case fails without the fix.
