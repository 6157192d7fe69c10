# One price for a watt, and how to get to the plan

**Problem.** Least work lost means equal marginal value for each watt, but a pause is not on the cap
curve, halls have limits of their own, and a plan that is redone five times a second must not flap.

**The plan.** At a given price each job's best cap has a closed form, and so does the price above
which it pauses. Bisection on the price costs 2.5 ms for 4,000 jobs. The last job paused can be a
gang that overshoots by 224 kW, 3.7% of a typical drop, so a second bisection hands that back
through caps. On its first run `calm` lost 3.92% of work at 101.0% delivery.

**Noise.** Each agent learns its job's free draw, so that a new leader need not. Ten seconds of a
job that swings by 15% can be 10% off, which would reorder the plan at every reading. So a job is
taken to draw its workload's pooled mean unless it differs by more than its swing explains.

**Getting there.** My first idea for a one-second event was pauses for the deadline and the final
caps at the same time. By hand that delivers about 137% over a 30 s window, since 6 MW of caps land
on 9 MW of pauses that the ramp lets go only slowly. Instead the plan is a goal: each round lowers
only enough to make room for one second's worth of raises. `fast` delivered 109.7% on its first run.
While that hands over, power can sit a little above the aim, so an energy account allows it only
after the window has been under the aim by as much.

**Cover from caps.** When the worst case was short, I first solved again for a lower aim. That
paused more jobs, each paused server added 3.5 kW to what silence could cost, and so it needed more
again: `calm` paused 1,400 servers, then resumed all but 350. A silent server caps itself, so caps
need no cover. Cover now comes from caps with the set of paused jobs fixed.

**Moves.** I ranked them by value gained for each second halted. In `move` the storage was the limit
(1.5 jobs of 20 GB a second), so 133 small jobs were still leaving 35 s into the window: 1.93% of
work lost. Ranked by value gained for each gigabyte, the hall is at its target 27 s after the
request, and what is lost is the scenario's crashes. That first overshot to 110% delivery, by moving
one gang too many, so a job much larger than what is still missing is now passed over.

**A raise is sent to the device twice.** The meter shows an ignored lowering, but cannot tell an
ignored raise from a job that wants no more. With 3% ignored, 86% of gangs of 64 would have a slow
server after each raise. Lowerings are sent once and checked, and admission counts their failures
at the rated share.

**A pause that waits for a step is not yet room.** In seed 1009592 a window's mean was 0.16% over its target. Eight servers had been told to pause, and ran on to the end of a step
some 20 s away. The settled level counted them as paused, so a resume was paid for from the energy account. That account is repaid by lowering the settled level, which
already lay 26 kW under the aim, so nothing was lowered and the debt grew to the end. A pause that takes longer than the account's 3 s now gives room only once it has landed.

**Load of no known job can draw more than its cap.** In seeds 1000337 and 1009601 every server was busy with no job, and fans that wind down slowly kept each about 0.9% over its cap.
The meters showed it, but such servers' errors were not learned, since a reading under the cap says nothing of one. They are now learned from readings at the cap, and a hall's sum of them can only raise its bound.
