# A site can state a larger fault budget

**Problem.** One switch can cut off a hall, and a promise covered only 5% of the servers.

| option | the offer in 1 s, 10 s and 10 minutes, as shares of the baseline |
| --- | --- |
| the usual 5% | 55%, 61%, 91% |
| Treat a hall as a count: the worst 38% of the servers, wherever they are | 14%, 34%, 44% |
| **The worst hall, and the worst 5% as well** | 33%, 47%, 66% |

These are for 120 simulated servers in three halls. A count needs no new code, but the worst third of a site is all its GPU servers, which no one switch takes. So a hall has a term of its own in each cover: floors, sheds, parking and the ladder. A plain share is there too, since it came free.

I first meant "a hall *or* 5%". But a real site always has a few dead servers, and one of them in another hall would then void the cover. So the two add up. A hall is still covered for as long as the silent servers outside it fit in the share.

**What stays at 5%.** The point at which a baseline's doubt [is taken off a drop](low-end.md), since a hall that had lost power unseen would otherwise be sold as a drop.

**What is refused.** Half of the servers or more, because verdicts and a new leader's roll call both need a majority. Any larger budget under `ramp_mw_per_min`, because cover that is shed at once would break that limit, and its catch-ups give way with a quarter of the servers lost.

**Runs.** In 40 fresh random runs that stated a budget and lost servers within it, no promise was missed. One broke the envelope. As a frozen agent woke, its throttle had no effect, and the leader took its job's stop to be complete 0.15 s early. I found no part that the budget played in that.

A first test claimed that the usual budget *misses* a booking when a hall is lost 30 s ahead. It does not: the leader parks another hall's jobs in its place.

## A hall that loses power

I expected its boot to break the target, and it seldom does. A crashed server counts at its idle draw, so the others never get that room. In eleven runs the hall was dark for 1 to 40 s, some with failovers, and in ten the peak was at most 99.8% of the target.

The eleventh had the hall switched off for a deep event. All its servers booted with the power, and the site drew 127% of the target until they could be switched off again.

| option | cost |
| --- | --- |
| Always keep room for a hall's boot | 16 kW of that site's 243 kW offer, for a case that a BMC's power restore policy prevents |
| **Keep it where the budget has a hall** | none in offers, since the floor has that hall already. The governor had been spending the room on running jobs |
