# Rehearsing between a program's own dumps

## The problem

[The owner's check](owners-check.md) left one loss of work. A job may name a signal for a program that exits on it without saving, and only ever dumps by itself.
Its rehearsal cost it the work since its last dump. Worse, a dump of its own could fall between the order and its exit. It then passed, and lost work at five more orders and at every move.
That is not as rare as it sounds: the rehearsal comes at 60 s, and a dump every 10, 20, 30 or 60 s is an ordinary setting.

`tests/runner/test_own_dumps.py` has a program that dumps every 4 s and takes 0.8 s to stop. Told 0.7 s before a dump, it passed in all three cases before the change.

## The rule

New progress is proof only if no dump of the program's own was due. While a job is unproven, its first order that brings nothing ends all telling. So it loses work once at most, however long the proof takes.

| what has been seen in this run | when it is told |
| --- | --- |
| two dumps | half way through the gap that they show, and at most 72 s after the last |
| one dump | after the next, or once that is 40% overdue. The first gap includes loading, so it says little |
| no dump, and no earlier order | at once. Nothing shows when the first dump will come, which is why one order is no proof |
| no dump, after an order that brought progress | not within 40% of the age at which that run ended |

## Options

| option | why not, or why |
| --- | --- |
| two orders, a minute apart | A program that dumps every 60 s is resumed from its dump, so the second order meets the next one exactly |
| two orders at random times | It leaves the square of the stop's share of the gap: 4% for the test's program, by calculation |
| give up after one order with nothing new | Tried before. A trainer that was evaluating broke a booking that way |
| always tell a program just after its own dump | It loses nothing, but parking would wait for a dump, which no promise can allow for |
| rehearse on a copy of the job | That is a second instance, which writes to the same shared storage |
| two orders, placed between the dumps | Chosen. Of 300 drawn regular rhythms, with stops of up to a third of the gap, none passes |

## What no program could know

- **The one loss.** Until it is signalled, a program that saves and one that does not have the same handler, files and processes. The test's twins differ in one line, which runs after the signal.
  Never to tell would leave the good twin with no checkpoint at all. To wait for a first dump has no end either, since the good twin may never make one.
  So one is told, and what is left to choose is when: early, and soon after a dump. The tests assert that outcome: one stop, less than one gap lost, and live copies from then on.
- **Dumps as quick as the stop.** If a dump always follows the order, the files change after the signal just as a save would change them. What is lost is under one gap.
- **Irregular dumps.** One that follows both orders by luck is the good twin's whole history. More orders would only make that rarer, and each stops every good job once more.

## What it costs

Each `--checkpoint exit` job is stopped once more, and backs an offer of parking after about 145 s where it took 60. Both orders must bring progress, so a program that often has nothing new fails its rehearsal more often.
That costs offers, and no work. During the rehearsal the check runs when a kept file has changed, for at most a fifth of the supervisor's time.
The simulator's programs still pass at their first order.

## Rehearsals that are held up

A model tester killed the leader every 6 s for over two minutes, in an event, while twelve real programs rehearsed. One passed and had no checkpoint. Another, which never saves, lost 170 s of work. Each stop claims room in the ramp for the job's return, and that site had room for two at a time. Tracing it found three faults, each of which now has a test that failed first.

| fault | the rule now |
| --- | --- |
| A new leader heard the answer to its predecessor's order. It logged the pass, but had to drop the checkpoint, so the first one was put off for a whole period | A pass is logged only with its checkpoint |
| A rehearsal waited until no raise was waiting, which can be a whole recovery | It goes before raises, as a requested checkpoint does |
| Each new leader asked the same two jobs first. They were waiting for a moment between dumps, and never finished within a term | Rehearsals that are left over from an earlier leader go by lot |

The table has one real run in each row.

| | mean time until a program had been stopped and resumed once | work lost by the one that never saves |
| --- | --- | --- |
| no kills, before | 97 s | 87 s |
| kills, before | 127 s | 157 s |
| kills, with the first two rules | 127 s | 152 s |
| kills, with all three | 112 s | 125 s |

The first guess, that raises were in the way, was a real fault, but not this run's. The queue itself remains. To skip it would break the ramp limit, and never to tell a late program would leave one that obeys with no checkpoint at all. So the manual says that rehearsals take turns.
