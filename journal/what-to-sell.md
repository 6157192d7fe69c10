# Saying what a site could sell

A buyer could not sign a contract without running the cluster for weeks, since only `wattlease history` knew what was firm. Every site already has months of job accounting.

## Where the bound comes from

| option | why not |
| --- | --- |
| a formula over busy servers | a second copy of the bound. It would need the cut, the covers, the ripple and parking, and would drift |
| the simulator, over the history | 600 servers take 30 CPU-seconds for 3 minutes, so a month of 12,000 would take months |
| a real leader over arrays, as in `bench/leader.py` | every round of a month is still 13 million rounds |
| **the leader's estimator, admission and planner, at sampled moments** | chosen. Only the reports are made up. The Slurm adapter's own code cuts the jobs into parts and shares servers |

A day of 12,000 servers, with 36,000 jobs and 144 moments, takes 10 CPU-seconds on a busy machine. Two thirds of that is the leader's and the adapter's work for each job, of which the largest part is choosing its slices' phase. A fifth is the five offers.
To fill the tables with arrays would be quicker, but would copy the rules for traits, parts and phases. So days go to separate processes instead. With four jobs on each small CPU server, a day took 11 s.

To work out only the moments that a cheap proxy ranks lowest would give finer percentiles. But where the proxy ranks wrongly the figure is too high, so moments are spread evenly.

## What it has to keep back

Each row is the plan against a simulated leader's offer, from the history that the simulation left.

| version | result |
| --- | --- |
| the jobs as declared, less the baseline's meter error and swings | up to 1.1% over on 600 servers, 3.5% over on 120, and 20% over just after a tenth of the jobs were submitted |
| as it is now | never over, in 16 runs of 30 moments and five deadlines |

- **Jobs about to start.** An offer leaves room for queued jobs that the history shows only seconds later. So the site is taken as it is 15 s ahead, and those jobs count in the floor and not in the baseline.
- **Gaps between slices.** On 120 servers, one cancelled gang left a ripple that cost 8 kW of a 206 kW offer, and a replay's phases are not the leader's. The plan now allows for one more gap of the tallest slice.
- **Measured stops.** Noise makes a slice read 7 ms long on average, since readings under its length count as its length. That and a few stuck caps are the flat 1.2%.

These were added together, so only the causes were measured apart.

| servers | seeds | while single jobs come and go | while a tenth of the jobs end, and as many start |
| --- | --- | --- | --- |
| 120 | 5 | 3.8% to 13.3% under | up to 61% under |
| 240 | 5 | 1.9% to 6.2% under | up to 67% under |
| 600 | 5 | 0.9% to 2.8% under | up to 46% under |
| 2,400 | 1 | 0.7% to 1.4% under | up to 39% under |

So 3% is missed on small sites, and for a minute or so around a sudden change. Never to be over came first.

On `rated`'s 12,000 servers, beside a real leader over `bench/array_servers.py`, the plan first seemed 7% over. The guess was slices, and was wrong: those stand-ins say that empty servers are running, which no agent does.
With that flag cleared, the plan was 2.1% to 2.5% under.

## What `sacct` really prints

The samples in the tests are from Slurm 22.05 with its database. It quotes nothing, so a job named `a|b` has one cell too many, and the reader takes the only way of joining cells that gives a job.
Its default columns have no times. Its fixed widths cut `wattlease:pause=never` to `wattlease:pau+`, which would have counted the job as sliced. `--truncate` gives a waiting job a start and an end.
And a month's list has the few long jobs from before the month, so a plan from the first start would have begun with a nearly empty site.
