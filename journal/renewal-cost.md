# What a renewal costs

At ea7616f `campus` passed three runs of three, on a machine that it nearly filled. With slices, routes and format 3 it did not get through
in 200 s in two runs of three, at about 27 busy cores. The guess was that each renewal had become much dearer. It had, but only by about 8%
in an agent, and by next to nothing in a relay.

## Method

One process held 2,500 agents on the plant's servers and their relays, with real sockets and ciphers, and a stepped clock. Every other second
an order was pushed to all. The figures are thread CPU in µs a server a second, as medians over the seconds. Waking, uploads and the links to
controllers are left out; in a drill of 3,000 servers an agent took twice as much.

The machine's load was 40 to 60, and versions on different cores came out in any order. So all versions ran at once on one core, which gives them the
same noise, and also colder caches. The table has the mean of two cores. A third was left out, as unchanged code differed by 25% on it.
Differences under 3% mean nothing.

| each change alone | agent | relay | agent, with an order | relay, with an order |
| --- | --- | --- | --- | --- |
| ea7616f | 87 | 45 | 207 | 133 |
| before these changes | 94 | 46 | 225 | 134 |
| `Agent` has slots | 88 | 45 | 221 | 140 |
| slots, and fewer calls in the agent (`min`, `max`, enum members, the stop watch of a running job) | 87 | 45 | 206 | 137 |
| one record for each peer in the codec, and no closure for each read in the rig's gate | 90 | 43 | 217 | 132 |
| an alarm is left alone if its time has not moved | 94 | 46 | 220 | 138 |
| comparisons in place of `min` and `sum` in the relay | 96 | 46 | 225 | 133 |
| **all** | **82** | **41** | **185** | **126** |

`Agent` had grown from 30 attributes to 37, which is past what CPython 3.11 shares between instances. The last two changes are within the noise by themselves.
The simulator's fingerprints did not change.

## Tried and left out

| on top of all | agent | relay | why not |
| --- | --- | --- | --- |
| a constant nonce, as a bound on drawing nonces in batches | -4% | -3% | too little for a pool that a fork would copy |
| no cipher at all, as a bound on a faster one | -7% | -15% | needs another library |
| `recvfrom_into` a shared buffer | +5% | +4% | slower |

No Python function stands out in what is left. The largest parts are the kernel's send and receive, and sealing.

## What this does not explain

`campus` was not run for this entry. At a fortieth of its size, agents got about as many leases, pushes and saves as at ea7616f, and agents and relays took the same CPU
within 6% (two runs each, all passed). Two things differed:

- The leader took 0.18 to 0.19 of a core, against 0.16.
- Warming up took 15 s, against 8 to 9 s. A site is now steady only once its stops have been measured. An agent that stalls for 0.3 s as a stop begins
  gives no answer, the leader waits 14 s, and it tries eight times. By the code, a full machine could spend two minutes so. That was not seen.

At a twentieth of its size on three shared cores, neither version had finished after three minutes. Both gave up checkpoints and lost links to relays,
and the packs spent most of their time on leases and on answering them. So an overload does not seem to clear by itself, and a few percent can decide a run.
