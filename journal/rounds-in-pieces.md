# Rounds in pieces

**Problem.** In `gigawatt`, answers took 1.4 and 1.6 s and status reads up to 2.4 s. Steps early in an event took 0.5 to 1.4 s, and [every request waited for them](long-steps.md).
With every API limit in use, 4 of 5 one-second events were refused at 12,000 servers on a busy machine. Afterwards none of 5 was. On a quiet machine the old code and the new both accepted 6 of 6, in much the same time.

## Where the time went

I expected planning to be the cause. It was one of five.

| cause | how it showed | now |
| --- | --- | --- |
| A round is one step | 120 to 260 ms early in an event, with arrays. The plan is only a third of that | It goes in pieces |
| Fresh memory | An event's first rounds made 85,000 page faults, for 350 MB. In a virtual machine each can cost 30 µs | Old views are let go, and 4,500 bytes a server are touched at the start, not 1,200. A request then made under 10 faults |
| The sum waited for servers that were cut off | With no CPU time counted at all, the answer took 0.74 s | 0.07 s: [it counts on their leases](../docs/envelope.md#confirming-an-event) once most others have answered |
| Status was made anew for each read | Its lane had then spent its share, and by its next turn the last one was stale | Reads share one, which stands until the next look |
| Urgent events shared a budget with far ones | Under a flood of refused bookings they were answered after 1.2 s | Far events, and offers, wait in lines of their own |

## Taking the round off the loop

| option | verdict |
| --- | --- |
| Plan in a process or a thread | It leaves two thirds of the round on the loop, since the rest changes the leader's state |
| Pieces, with entries and digests taken in between | Every part of a round compares its view with the live ledger and readings. Each would need a new view, or a new proof |
| **Pieces, with entries and digests held back until the round ends** | Chosen. To every part of the leader the round is still one step. An urgent request drops the rest of it |

The longest turn of a loop in an event went from 0.32 to 0.17 s in `bench/large_site.py`, one run each. Sites of under 2,000 servers keep whole rounds, and `wattlease simulate --slow-rounds` runs them in pieces.
Its first sweep found an older bug: preparing a head start crashed a new leader that had yet to hear from its site meter.

Two of my own mistakes showed only on real processes:

- The leader rested after every plan, and each booking makes one. A stream of bookings put off all rounds for 15 s, and the leader resigned for want of its stores.
- With one piece in each turn of a saturated loop, a round took seconds, and held every digest meanwhile. Leases lapsed in a fleet's drill. A round now ends in one step once it has lasted 0.5 s.

## Waiting for the last answers

The first rule gave up on the missing servers only when they were no more than 5%. In `gigawatt` exactly 5% are cut off, so every other server had to answer. Orders left after 0.35 and 0.23 s, and answers took 1.1 and 1.5 s.
In the second, the leader had time for status reads from 0.65 s on. That fits a few lost datagrams, made good at their servers' next renewals, though no log shows them. The bound holds for any number of missing servers, so the rule is now that most must have answered.

## A site change

Each repeat of the request unpacked, checked and compared 150,000 servers again, and the leader did so once more to apply it. It now does that once, in pieces.
The least time to a lapse went from -0.4 s to 1.2 s, one run each.

## What is left

From a request to its answer the leader needs 190 ms of CPU at 150,000 servers: 40 to look and admit, 55 to plan, 20 for the tables, 55 for the sum's terms and 15 to add up. So 100 ms with arrays is out of reach without working by unit, in place of by server.
Other reads than status still wait for the end of a round. After a failover, a far booking now waits for an urgent event's answer: 0.47 to 0.54 s, where it took 0.35.
