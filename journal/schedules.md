# Schedules

**Problem.** A day was 48 requests. Any could be refused, most likely those of the peak, and a failover could leave half of a new day beside half of the old.

## What a schedule is in the log

| option | for | against |
| --- | --- | --- |
| One event with 48 steps | one record | An event has no gaps, one baseline, one verdict, and a trace of 8,000 points. Parked jobs belong to an event, and would stay away all day. Reasoned, not built |
| **An event for each interval, all in one entry** | Parking, timers, verdicts, reports and statements work as they are | Each revision would leave hundreds of cancelled events, so those that never began are forgotten. Their traces count apart from other events' |

A refusal uses up its revision. Amendments need a list of refused attempts so that a late copy cannot be accepted after its sender was told no. Here the number does that.

A revision takes effect after 24 s, or one lead and 10 s if that is more. It first followed the lead alone, and random runs found it 2 s ahead of the manual once the lead was shortened. So no interval is ever shed first and confirmed afterwards, which could not be undone for the whole.

## Judging without stalling the leader

One pass of the gate would decide it, but gives no offers, and would park further ahead than a single event may. So each interval is admitted as an event is, beside those before it, with an infeasible one standing in at its offer.
That is quadratic, so it is spread over steps of four intervals, each on the newest view. The whole then passes the gate once more in the step that proposes it.

| CPU time, 20 simulated servers, a quarter of the intervals parking | longest step | all steps |
| --- | --- | --- |
| 48 intervals | 9 to 14 ms | 43 to 76 ms |
| 400 intervals, at first | 163, 190 ms | 3.2, 3.6 s |
| 400, with one slot standing for all that end together | 68, 85 ms | 1.5, 2.2 s |

The cores were shared, so these are rough. Laying out a chain of windows that share their parked jobs had compared every slot with every later one.

On real processes with 12,000 servers, a client sent a light read every 60 ms meanwhile. With nothing being judged its slowest took 39 ms.

| intervals, with parking in the peak | answered in | slowest read |
| --- | --- | --- |
| 48, accepted, twice | 0.72, 0.73 s | 39, 36 ms |
| 48, refused; its offers were then accepted together | 0.68 s | 21 ms |
| 400, accepted | 5.4 s | 417 ms |

No lease lapsed, the leader stayed, and it logged no slow step. So the 417 ms was spent elsewhere, and I have not found where.

## The file

It is read in one place, and the page sends its file there. Of 102 variants of two sample files, as spreadsheets and people save them, none was misread and none crashed.
Two ordinary ones with exponents were rejected, and are now read. The other 33 rejections name their cause. An empty amount is an error and not a free interval, since a lost cell would otherwise lift a limit.

A tester then found what those variants had not: ignoring unknown columns, and guessing the last row's length, together booked the wrong hours for a sheet headed `Till`, `Duration` or `End Date`.
Now no end is guessed, and a column that looks like a time or an amount is never ignored.

## Random runs

`simulate --contracts` holds the plant to what clients sent, and checks that every read shows the whole of one revision. Its first 40 seeds all passed, which made me doubt it, so three bugs are planted in its tests.

## The word

The leader's plan of its commitments was called the schedule, and older entries here still call it that. Grids own the word, so the leader's is now the *agenda*.
