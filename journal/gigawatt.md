# 150,000 servers on real processes

## The question

With arrays in place of agents, one machine shows what a round costs at 150,000 servers. It cannot show what real links, digests and
confirmations cost, and at 240,000 [those were the larger part](leader-at-scale.md#what-real-machines-showed). Real agents and relays
took 41 cores for 120,000 servers, so 32 cannot hold them. We ask of more machines:

- Does `gigawatt` become steady, accept both events and keep them, with no election or lapse but by its faults?
- How long does an answer take, and how many cores do the leader and the relays need?

The smallest layout that we expect to hold it has a machine of 8 cores for each of the 8 halls, since a hall cannot be split.
Each of the 5 controllers has 4 cores, and 12 machines of 2 cores share the 150 relays and 24 stores. With the clients' machine that is 110 cores.

## The first two starts

Neither reached its first event. Together they took 19 core-hours.

**The relays' machines were too small** (`0e85d795`). With 12,500 servers' packets, the machines' own tunnel took half a core and the kernel most of the rest.
They dropped 6% of the datagrams, and 2,541 servers were silent. So the relays got 13 machines of 4 cores, which were a quarter busy, and the stores kept 6 of the small ones: 150 cores in all.

**The site never came up** (`a4bd492c`). With no server silent and no election, power stayed at 733 MW of about 1,150, and each round raised 16 servers. The leader took 0.70 of a core and 1.0 GB:
17% of that for digests, 14% for status and 10% for the ramp. That run showed two more faults:

- 2,277 routine checkpoints failed in three minutes. A store that has just started refuses a job until its audit reaches it. A save that a user asks for is announced to the stores by its log entry,
  which is why the test for this passed, but a routine one has none. Now every save tells the stores first.
- That audit takes three minutes at this size, since every store hears of every job. Until it ends, after a failover too, status counts the checkpoints that it has not reached as having a single copy.

## The first whole run

This was `059bb965`, with [that stall mended](../docs/large-jobs.md), on 134 cores and without the native module. It took 50 core-hours. The site was steady after about 770 s:
300 s to raise power, and the rest to measure 42,440 stops. No checkpoint failed meanwhile.

**Both events were kept, and so was every other promise. But the drill failed, and it missed most of its targets.**

| | measured | target |
| --- | --- | --- |
| offer | 643 MW | 520 |
| lost to smoothing | 5.24% | 5.2% |
| answers, to the first event and to the whole offer | 1.5 s, 4.6 s | 0.5 s |
| first event: delivery, and work lost | 130%, 49% | 106%, 28% |
| elections | 5, with one leader killed; 2 more in the warm-up | none but by its faults |
| leases lapsed | 273,831 | the 15,000 that are cut off |
| relays | 12 cores | 3 |

The drill failed because too few status reads were answered, and because the rig never killed the second leader: it waited only 0.5 s for each read that would have told it of the acceptance.
After the first kill, three new leaders in turn lost office, so leases lapsed and the site fell far under its target. That is the fail-safe at work, and it is where the work was lost.
With arrays for agents and no faults, the same site had shown no election.

## The second whole run

The logs showed three causes. After a step of 0.6 s, a leader gave up on its quorum before it had read the answers that were waiting. Late rounds ran back to back, and starved requests and links.
Stores closed their links after a second's silence, and could then never finish a handshake with the busy leader. These machines took three times as long over a round as ours, which is why arrays had hidden all three.
The question for one more run: with those mended, and with the native module, do the extra elections and lapses go?

They did. **`6490f7c5` passed the drill,** on the same layout, another seed and other machines. It took 47 core-hours. The three mends and the native module went in together, so this does not show what each gains alone.

| | measured | target |
| --- | --- | --- |
| offer | 645 MW | 520 |
| first event: delivery | 103.7% | 106% |
| elections, and leases lapsed | 2 and 15,000, all by its faults | the same |
| leader | 0.64 cores, 1.6 GB | 1 core |
| first event: work lost | **28.16%** | 28% |
| lost to smoothing | **5.75%** | 5.2% |
| answers | **1.4 s, 1.6 s** | 0.5 s |
| relays | **5.1 cores** | 3 |

What it leaves to mend:

- Steps in the first seconds of an event take 0.5 to 1.4 s, and requests wait for them. Status reads had a p99 of 2.4 s. A leader survives 1.5 s, so there is little to spare.
- The rig therefore heard of the second acceptance, and killed that leader, about 6 s late. The drill asks for that kill at once.
- The meter shows that the whole offer was kept, but the site's own verdict is `unknown`: too few meters were read around that failover.
- The loss that is put down to smoothing is all that is lost before the first event. It differs by half a point between the two runs: see [below](#the-two-losses).
- A cold start takes 13 minutes to be steady, and the stores' audit three minutes after each failover.

## The two losses

The guess was that stop probes and routine checkpoints made up the half point. The record showed otherwise. The loss is a square wave, of 9.5% while the job of 25,000 servers is in its heavy phase and 0.5% while it is not.
That phase is 3 s of every 6, but it lasted 3.5 s. Each machine's plant timed swings by its own clock, which counts from its boot, and the eight halls were 0.56 s apart.
A job goes at the pace of its slowest rank, so it counted as heavy whenever any hall was. Real ranks keep in step, as they do on one plant. Plants on separate machines now time swings by the calendar.

| | as recorded | the same record, with each hall's part moved into step | target |
| --- | --- | --- | --- |
| lost before the first event | 5.75% | 4.88% | 5.2% |
| lost in the first event | 28.16% | 27.23% | 28% |

That mends a measurement, and is no gain in the product. Two gains were worked out and not built. Sharing the allowed swing by worth gives 0.03 of a point. Lending the slices' half of the ramp to
smoothed jobs between events gives 0.2, and would have to be taken back at the start of every event. In the event, power also crept back from 710 MW towards its target at only 0.4 MW/s,
which looks like [the claim for silent servers' slices](silent-slices.md).

## The third whole run

Rounds now run in pieces, a controller touches its memory before it needs it, and a job swings in step on every machine. Arrays hid the slow steps last time, so we ask the same machines again:
do the answers come within 0.5 s, is the site's own verdict `kept`, and do the two figures of lost work meet their targets?

It passed, and both losses met their targets, which confirms that they had been the rig's. The answers still took 1.1 and 1.5 s. The orders had left after about 0.3 s, but with exactly 5% of the servers cut off,
the running sum needed an answer from every other one. We infer that it waited for lost datagrams.

## The fourth and fifth runs

The running sum now counts on lapses once most servers have answered, and relays hold back from a leader that is behind. Do the answers now come within 0.5 s, and do the other figures repeat on two more seeds?

Both passed, and [the manual](../docs/performance.md#150000-servers) has all three runs. We had expected answers in 0.65 to 0.8 s. One came in 0.25 s, and three took as long as before, so that inference was at best part of the cause.
The run with the quick answer reached its target in 4.1 s, not 2.4, and lost 28.6% of the work, not 26.5%. We have not traced whether counting on lapses costs that.
