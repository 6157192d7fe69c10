# Whole tables to relays, and who pushes

**Problem.** A relay may extend a lease only for the state that the leader wants now. If it extends
an older one, the leader's rule that a server either gets its order or lapses is false, and so is
every bound built on it. Messages between the two can be lost.

**Options.**

1. *Deltas with acknowledgements.* The least traffic, but the relay must know that it has missed
   none, and a new leader or a restarted relay needs a second path for the whole state.
2. *The whole table whenever any row changes,* numbered; a grant names the number, and a relay that
   does not hold that table extends nothing. A row is 18 bytes, so a relay's 2,000 rows are 36 KB.
   Building one takes 0.05 ms (median, in the simulator at 12,000 servers). One path serves loss,
   restart and failover.

I took the second and did not build the first. Readings go the other way on the same idea: a digest
holds every row heard since the last digest that a grant quoted, so a lost one mends itself.

**Two relays, one push.** If both relays push every order, agents do twice the work at the moment
that matters. So the first relay pushes, and the leader flags a row for the second only when the
first has not taken the table in 0.1 s, or the agent has not answered in 0.225 s. Agents renew
through the two in turn, so the second always has a fresh address and a request to quote.

**A push is a late reply.** It quotes the agent's last request, and its durations count from when
that request reached the relay. That makes pushes and replies one message with one rule, and it is
why a pushed raise can expire without any clocks being compared.

**Replays at a relay that stores nothing.** A counter rejects a replay within a session, but a
restarted relay has no counters. So each report quotes the boot id and time in the relay's last
lease. That costs one extra round trip after either side restarts.

**A new leader's first table** says "peak cap, run" for every server, with no version to raise from.
It cannot raise anything, so it only extends. That is how a failover lapses no lease before the
leader has heard from anyone.

**The lowest cap, not the safe cap.** The first plan had a restarted agent, and the guard, go to the
safe cap. If a site sets its safe cap above its lowest cap, that would *raise* a server that an event had
capped lower. Both go to the lowest cap.
