# A relay that woke near a deadline capped every server

**Found** by the simulator. One form of it was a known issue, and was untraced. Another had been excused as a steep request.

**How it showed.** Both relays were frozen for 37 s in a glide. As they woke, power fell by 20 kW for a drop of 8.5 kW that had already been made. That counted as 238% of `ramp_mw_per_min`.

**Cause.** The leader arms the relays with just enough caps for a booked event. It counted silent servers as giving nothing, so with all of them silent, enough was every cap. That timer waited in the frozen relays' sockets. I first blamed the end of the catch-up, but the caps were set before the leader's next round.

**Fix.** If over a quarter of the servers are silent, the timer counts them as obeying it.

**Test.** Both forms of plan 61000246. The stored one was seen to fail without the fix, and to pass with it.

**Cost.** If those servers are truly cut off and the leader is then lost too, the relays shed less than before. That is far past the fault budget, where the minute's limit comes first.

The first mend for plan 61000246 made plan 53000014 pass the minute's limit by 6%. Silent servers now count for a timer's caps, but not for its pauses.
