# Whose fault a failure is

A healthy job was moved to a server that lacked its program. It failed there three times in 3 s, was given up, and the stores deleted its
checkpoint. On a full disk the restore failed instead, in silence, for ever. Three things were wrong: placement took the first free server and
remembered nothing, the ledger counted to three by itself, and "failed" meant "over".

## Who decides

The ledger now stores each failure (servers, exit code, cause, how long it lasted), and the leader says whether the job is queued or given up. A
better rule then changes no old entry. Entries of format 2 keep the count of three.

| rule for giving up | what it does wrong |
| --- | --- |
| three failures, anywhere (the old one) | one bad server that is the only free one fails a whole queue |
| never use a server twice | on a full site, a job with one passing fault waits behind jobs that never end |
| don't count exit code 127 | the trial's missing program gave exit code 2, from Python. A broken driver gives 1 |
| three places, or ten failures in all | drafted, and dropped on paper: a lone job whose only free server is bad is given up after 20 minutes, having tried one server |
| **three places** | chosen, and later given that bound of ten after all. A quick failure on a server already tried is not counted while the site has others, busy or not. It is retried ever more slowly, with the reason shown |

A failure after 2 minutes always counts, or a program that crashes each hour would hold its server for good.

A failed restore is reported, and tried three times in place. It counts toward leaving that server only while a store that holds the shard is up, since
otherwise an outage of the stores would send every waiting job round the site. It never counts against the job. At first a launch on a full disk did
count. The soak gave up a healthy job within five minutes for it, so the agent now says whether the program was ever reached.

## Blame

"Others fail there too" is weak evidence: an array of one mistyped command fails on whichever server is first. So that kind may take out only 2% of the
site, and only where the witnesses have somewhere else to be tried. Any blame is lifted if a witness fails for good. In the simulator, 20 jobs that
fail everywhere on 8 servers all end as failed, with at most one server out at any time and none at the end.

Blame lapses after 15 minutes. To wait for an operator would lose a server for each disk that was full for a moment. To try again costs one job one start.
The evidence is kept only in the leader's memory, so a failover errs toward blaming nobody.

It reuses the drain's mark, as `faulty`, which placement, `node list` and `undrain` already know. An operator's drain outranks it.

Known and accepted: a job that crashes once by itself in its first 2 minutes, before any checkpoint, and then runs, costs an innocent server 15 minutes.

## How the cause travels

The answer to `Stop` could have carried it, with no new kind of reply. But the decision comes before the stop, and that answer is lost once the rank is
forgotten. So each report of a failed rank carries it. The cause can hold the job's output, so it has a field of its own, which only operators see.

## What the wider draw finds

Failed saves, full disks, bad servers and agents on empty disks were added to the simulator, each aimed at a move, with checks that orders are answered
and checkpoints kept. Laid over ea7616f, the first 120 runs that draw one of them gave:

| finding | runs |
| --- | --- |
| a failed save was never answered | 9 |
| a healthy job's checkpoint was deleted, after a move to a bad server | 6 |
| a failed restore was never reported | 5 |
| a job with no checkpoint failed for good while its server was bad | 2 |

The simulated runner had to be told to stay silent on a failed save, as the real one of that release does, so that row shows only that the check
works. The others come from the release's own agent and leader. Two copies of one token were not found: that fault is in the real runner, which the
simulator does not run.

## What an hour of real faults found

`bench/job_faults.py --minutes 60 --seed 4` ran 123,031 steps on 87e4389, and had one finding. An unmodified program was told to save, wrote its files and exited. Its server had
gone bad two seconds before, so the resume failed at once. The agent gives up the upload of a rank that has ended, so a whole checkpoint was thrown away, and the job went back 248 steps.
Nothing had been acknowledged, but the program would have run on if we had left it alone.

The agent could have kept the failure from the leader until the upload ended. It has no word that the leader has logged the answer, though, and the leader gives up on a rank that is not running.
So the process that resumes the program waits instead, until the order is lifted. If a failover makes the leader forget the order, the failure is reported at the next save, or after ten minutes at most.
The hour was not run again.

In the same hour, 20 unmodified programs went back to their last checkpoint because their server's disk was emptied or rolled back. Their files were on it.
