# Using the rest of the ramp limit

**Problem.** Power came back at about half of the limit in two cases: where caps are much quicker than their rating, and where resumes and raised caps alternate.
The aim was 80%, wherever the hardware's measured speed allows it. All paces here are shares of the limit, from 10% to 90% of the rise, with jobs that do not swing.

## Quick caps

Only caps that were read part of the way down counted as having one speed. A cap that is over by its first reading looks just like one that jumps after a random delay, and such jumps can bunch.
But each server is read at another moment of its fall, so a few servers together draw the whole curve. The leader now fits straight falls to those early readings, and asks that seven in eight lie on one.
Random delays give readings that have not moved beside readings that are over, and fit no line.

| 150 simulated servers, caps rated at 2 s | before | after |
| --- | --- | --- |
| they truly take 2 s | 0.82 | 0.88 |
| 1 s | 0.41 | 0.88 |
| 0.01 s | 0.40 | 0.76, in steps of 0.88 that are 1.05 s apart |

- **Booking them as ordinary timed caps** would have been one line. But the instant case is then a rare one, which may fill the whole limit beside only two deviations of the swings. Where we made caps instant
  after they had been timed as gradual, the steepest second was 0.98 before early rounds and 1.015 with them. So each measured speed has its own usual case.
- **The first probe often has one server,** the first whose job is known. That gave no finding, and a site whose events pause everything never got one. A type that looks quick is now probed until it has five readings.

## Rounds came just too early

Quick rises leave the window all at once, a second after they were granted. The fifth round after a grant came 25 ms before that, so each second's room was used once in 1.2 s.
Now a round is brought forward to the moment at which 70% of the room that it would find is there. Alone, this took gradual caps from 0.82 to 0.88, and the mix below from 0.775 to 0.80.

| a rise that is mostly resumes, 12,000 servers as arrays | pace |
| --- | --- |
| come when 90% is there, for a quarter of the room or more | 0.74 |
| **70%, for a tenth** | 0.77 |
| 50%, for a tenth | 0.76 |
| 70%, with 100 slots in a second in place of 40 | 0.77 |

A resume may land at any time in its 0.2 s, so resumes alone cannot pass 0.95 / 1.1 = 0.86. The book alone gives them 0.82. Whole gangs, and one change from caps to resumes, cost the rest.

## Alternating rises: a wrong guess

Each change from caps to resumes has to wait for the caps' tail. So we gave each course the front of the queue for 10 s at a time. That is on the branch `ramp-course-turns`, and it was slower.

| 4,800 servers as arrays, in 20 groups whose worth alternates | by worth | in turns |
| --- | --- | --- |
| rounds 0.2 s apart | 0.775 | 0.69 |
| early rounds | **0.80** | 0.72 |

We think that turns hold back the resumes, whose own caps can be raised only seconds later, and spend the caps' turn on last steps that are claimed and hardly used.
The real leader had never been at half of the limit here. That figure came from a test of the book which asked for only 20 servers in half of its rounds, and waited up to 0.5 s between them.
Asked as the leader asks, the same mix gets 0.69 to 0.77, though half of its orders arrive as late as they may. On 150 servers, where one resume is an eighth of the limit, a mix gets 0.71.
The book's own rule for such a mix is unchanged, and that test's workload gives the same 0.43 to 0.63 as before.
