# A starved agent's dip killed two gangs

**Found by** the drill `portfolio`, on real processes with too few cores for its sixteen sites.

**How it showed.** Two gangs timed out 21 s after they were throttled. Their site's power crept up for 18 s, where a return from a dip takes 3.5 s.

**Cause.** To keep the return even, an agent took one step at each tick, however late the tick was. These agents ran about once in 2.5 s, so their jobs had less than a fifth of 20 s. A slow driver call could do the same on a real server.

**Fix.** The return may trail its line by 3 s, and no more. A job's life outranks the evenness of one server's rise.

**Test.** `tests/agent/test_throttling.py`, with an agent that is short of a core.
