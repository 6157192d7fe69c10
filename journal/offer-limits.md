# What limits an offer

## The problem

An offer explained itself in one sentence: a remedy, and the parts of its floor. The parts did not make up the baseline, since slack, other bookings and the room for saves were missing.
The largest was nearly always "throttled, idle and switched-off servers", which joins things with different remedies. An empty site was told to lower its jobs' `least_run`.

A reserve's offer said that "other events or reserves take part of the load" whenever its room was less than the load above the floor. The room that is kept for jobs' saves makes that so on any site whose jobs save: 5 kW of 194 on 40 servers.
So does load that is still coming back from an event that has ended.

## Options

| question | options | chosen |
| --- | --- | --- |
| What a part is | What each remedy would gain, by working the offer out again with it. That is true to the watt, but costs one floor for each remedy, and the gains do not add up. Or the terms of the bound itself. | The terms. The manual says that a remedy frees up to its part. |
| Parts that exceed the baseline | Scale them down, or show the excess. | A row under 0. It tells how much must be freed before anything is firm. |
| Parking | Take it out of each server's parts, or show one row. | One row under 0. Parking also changes the cover, so no split of it is exact. |
| When it is worked out | With each floor, or on demand. | On demand. Acceptances, mandatory orders and rounds never ask for it. |
| The cause of a 0 | The largest part, or the largest that is not idle power. | The second. If the floor leaves room, it is the largest of what took that room. |

No row is a remainder that would make the sum true by itself, except that idle power is what the floor's levels leave. So the tests' sums do check the accounts.
Of 123 offers in nine random and mixed runs, all added up to within 20 W.

## Cost

On 300,000 servers, with 30,000 jobs, a table took 16 to 20 ms of CPU beside 79 to 176 ms for its floor and offer. A refusal pays that only if nothing is firm.

Eight of those nine runs gave the same hash of orders as before. The ninth, mixed seed 10005, did not. A refusal's reason is logged, and the log is compacted by its size, so longer words change a run's timing.
With the same work done and the old words logged, its hash was the old one.

## A busy lane

A browser test once got "the leader has more preview requests than it has time for", with one operator. A command's preview had taken 0.21 s on a busy machine. The lane has 5% of the leader's time, so it
closed for 3.2 s, and a request waits for 1 s. The page tried only once. The commands try for 5 s, so any preview of over 0.3 s could have shut out the next command too.

| option | |
| --- | --- |
| A larger burst for previews | Not built. The client sends a copy to another controller after 0.15 s, and the burst would go on those copies. |
| The page tries every 503 again | Built and dropped. Three tests showed that an operator with no leader was told so 5 s later, when another controller might have served. |
| **A lane rests for 3 s at most, and the page tries again on `Retry-After`** | Chosen. A flood of previews that take 1 s each can now have a quarter of the leader's time. Rounds still go first. |
