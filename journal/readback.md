# Making the readback hold when many caps fail

**Problem.** A test in which half the servers are stuck, or 60% of cap commands are ignored, while
the controller is told 0.5% and 3%. I expected the agents' flags and the leader's running error to
cover it as first written. They did not, for three separate reasons.

| what the test showed | cause | change |
| --- | --- | --- |
| 8% over the target, again and again | A stuck server's cap saves nothing, so the planner raised it. That cleared its flag, the leader believed it capped, and gave back elsewhere. | A cap that does not work is left low while a limit binds. |
| 0.4% over for the whole window; 40 of 60 servers never verified | The leader trimmed most caps by a few watts every round, and each new cap restarts the agent's check. | A change under 1.5% waits until the cap has stood for two checks. |
| about 1 kW over the aim for 20 s | While a retried cap had taken but was still flagged, the error learned was -1.5 kW a server, and was kept when the flag cleared. | No error is learned from a flagged server. |

My first try at the second was to learn errors from unsettled readings as well. It made 9 of 10
seeds fail where 2 had. Only a printout of the leader's view beside the true power showed that
nothing was ever being verified. The first and third causes were traced by the independent check.

All 20 runs of `tests/control/test_readback.py` now hold the limit and deliver in full.

## Failed caps during a handover

Raises used to fill all the room under the ceiling. A cap that is then found to have failed counts in full, while the cover for the other unchecked ones stays, so the bound jumped over the
ceiling, and jobs were paused for nothing: in 3 of 6 seeds on 60 servers. Raises now leave that cover free a second time, and it is 1 of 12.

That changed the timing of another test, in which a fifth of the caps are stuck, and it missed its limit by 6%. Resumes had room for only one unchecked cap to fail.
They now have room for the rated share, to four deviations.
