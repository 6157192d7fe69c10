# What the ledger forgets, and when

## The problem

The manual says that a month can be settled for 13 months. But reserves, standing limits and schedules' intervals were forgotten by count alone, and a tester lost a reserve from the present month's statement after 2,000 later ones. Other accepted events were never forgotten at all.

## Options

| option | outcome |
| --- | --- |
| Larger counts | Some market always trades faster than the count, and the loss is silent. |
| By the date of the newest entry | One entry under a calendar that is years ahead would delete everything. |
| Fold each old record into a row for its month | It is the smallest, but `reserve show`, reports and the answer to a repeated id would all go, and a month's edges depend on the reader's time zone. |
| **By the oldest row of the hourly history** | Chosen. That history keeps 13 months by counting its rows, so a jump of the calendar costs one hour. |

The newest 20,000 events, 20,000 intervals and 2,000 bookings of each kind stay whatever their age, so a quiet site loses nothing that it kept before. A fleet has no hourly history, and counts age from its oldest trace, which is 100 events back.

The ledger notes the latest end of anything that it has forgotten. A statement that reaches back before that is refused, since one that lacked some events would look whole.

What never stood is in no statement. It goes by count for each token, as refused events do.

## The cost

These are CPU times from two runs on a machine whose 32 cores were all busy. Unchanged work took about half as long in the second, so part of each gain below is only that. The ledger had 13 months of quarter-hourly reserves and of schedules in steps of five minutes, which is 38,000 reserves and 114,000 intervals.

| | |
| --- | --- |
| snapshot | 84 MB |
| to encode it, in a forked copy | 0.6 to 1.2 s |
| to decode it, as a controller starts or catches up | 3.6 to 6.5 s |
| the daily search for old records | 0.2 s |
| a month's statement, of 9,000 events and 3,000 reserves | 1.4 s at first, and 0.5 s once other months are skipped by their dates alone |
| a page of all 399 schedules | 1.4 s at first, and 0.12 s once a page ends at 10,000 intervals |
| a search of the events' ids | 0.3 to 0.5 s |

So the ledger takes no more reserves past 120,000, and no more schedules past 150,000 events. A statement of that size causes no election, but it is one step, and so can delay an urgent request.
