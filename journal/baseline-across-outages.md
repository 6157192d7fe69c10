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
