# Baselines across an outage

**Problem.** The leader's readings ride to its followers, which covers a failover. The independent
check killed every controller and sent a request meanwhile. The stated baseline was 21% and 24% low
in two such runs: the new leader had only the self-capped power that it saw on its return, and took
the baseline when the request arrived rather than when it was sent.

**Options.**

1. Write readings to the log or to each controller's disk. That is a write a second for ever, and
   still has nothing for the outage itself, in which the site caps itself.
2. Model the outage from the lease arithmetic. That needs the time of death, which nobody kept.
3. Let the relays, which outlive it, sum their own readings by hall twice a second, and hand the
   sums to a new leader in their first digest.

I built the third. A relay keeps 15 s while it has a leader and up to 300 s without one. The
baseline is taken before the request's `start` if that has passed. Both runs then passed.

**Still wrong.** If the relays die too, those seconds are a guess. A request with notice that waits
out an outage gets the baseline of when it arrived. And "still ramping back" has no exact end: where
new jobs started during an event and a second request came 2 s after recovery, readings of the rule
differed from ours by -2.7% to +1.5%.

**Both were then narrowed.** With every relay dead, the leader resigns, and its successor counted all
servers at their safe caps while their leases still ran: 5.7% low. It now inherits when servers were last
heard, and follows their leases out; four seeds were within 0.8%. And free seconds now resume once
readings show the last raise, 3.5 s after it, rather than when the cap has settled by the model.

## Shedding before the start

Every booked event was first shed one lead, 14.1 s, before its deadline, which for most is before
their `start`. I thought that harmless, as no rule forbids it. But two of the first 110 random drills
failed the baseline check, by 3.8% and 9.0%: a later request's free seconds were counted up to the
earlier event's start, and we had stopped counting when we began to shed. It also cost work outside
any window. An event now waits for its start if its floor allows, with three failovers to spare. One
with a deadline under 5.8 s, or too deep for that, still begins early. Those two drills still fail the
check in the simulator, by 3.2% and 1.8%: one has a 2 s deadline, and in the other jobs were being
moved out of a hall ahead of its start.
