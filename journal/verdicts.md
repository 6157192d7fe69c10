# Verdicts from bounds, not from one estimate

**Problem.** A sample was one estimate and its unmeasured part. A miss needed the measured part alone
to be over the limit, so silent servers counted as 0 W, and 8 of 17 real misses in aimed runs came out
`unknown`. `kept` only needed the estimate to be under, so a window with both relays frozen was kept.

**Choice.** Each sample carries the least and the most that readings allow. `missed` goes by the
least and `kept` by the most. The ledger judges as entries arrive, so thinning a trace cannot change a
verdict. Entries of format 1 replay by their old rules, since those verdicts were already given.

**What a silent server draws at least.**

| option | result |
| --- | --- |
| idle | Sound, but with 70% of 40 servers cut off before a deep event, power was 130 kW against a target of 56 kW and the bound 32 kW: `unknown`. |
| its job at the lowest cap | Not tried: a job can end unseen, or have been paused by an order whose acknowledgement was lost. |
| idle plus 80% of that, for 2 minutes, unless a pause may have landed | Calls that case `missed`. The two numbers are judgement, not measurement. |

**Wrong guesses.**

- I took 95% of the relays' sums as a lower bound during an outage. They go on counting a server's
  last draw after it is switched off, and a window truly at 98% of its target read 145% and `missed`.
  A sum now says how much of it is fresh.
- The last sample before a cancel reaches past it, into the ramp, and made kept windows `unknown`.
- Bridging any gap under 5 s hid a shed that was 0.6 s late with the relays frozen: 235% of the
  target, and `kept`. A gap at the opening is no longer bridged if nothing was being read before it.

**Measured,** before that last change, on 271 windows of simulated runs past the fault budget
(seeds 710000 to 710399). No kept window was called `missed`.

| truth | kept | missed | unknown |
| --- | --- | --- | --- |
| within the limit | 220 | 0 | 41 |
| over by more than 1.5% for 2 s or more | 0 | 4 | 2 |
| over by less, or more briefly | 4 | 0 | 0 |

In both `unknown` misses most servers were out of reach. Three of the four wrongly kept were that one late
shed; the fourth was 0.5% over the limit for 3.6 s.
