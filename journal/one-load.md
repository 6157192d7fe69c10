# One table of loads

**Problem.** "What would this scope draw if we let it go?" had several answers. The main one was the jobs' declared draws with six corrections on top, which rewrote past readings, and was settled against a second estimate.
It reached followers unacknowledged, at 6 bytes a server each second (0.9 MB a second at 150,000), and was lost if all controllers restarted. A new job counted at its declared draw.

**The rule.** Each server has one figure, from readings. A reading gives an interval for its job's mean: closed if the job runs freely, open upward if it is capped. The figure moves only as far as it must to lie in it.
Each free reading is stored with the table's sum at that moment. The fall is the lesser of the baseline and that stored sum, less the sum now.

| choice | other options, and why not |
| --- | --- |
| An interval for each reading | A mean of ten readings follows a slow swing up and down, which is why the old code needed its second estimate. It also took 20 columns |
| A figure for each server, logged for each job and hall | One for each unit needs rules for units that span halls, or give up some servers |
| The fall is between two sums of the table | The baseline less today's sum has the meters' noise, checkpoints and the site's overhead in it. It remains for seconds in which no leader kept a table |
| Rows are found by comparing the table with the ledger every 2 s | Dirty flags must be right across dropped entries and changes of leader |
| Rows are logged only during a hold, 5,000 an entry | To log always would close the gap below, at the price of writes on an idle site for ever |

These were settled by reasoning. Only the chosen design was built.

## Against the plant

The oracle was written first, and run on both leaders with the same 80 seeds: 40 plain, and 40 with a new leader every few seconds. They ran apart, and not side by side in one leader.

| | old | new |
| --- | --- | --- |
| mean error of the load that a site's drop counts from, plain | 1.2% | 0.7% |
| the same with new leaders | 3.7% | 0.8% |
| the worst second too high | 51% | 13% |
| the worst second too low | 13% | 30% |

Take these as rough. The rest of the leader changed between the runs, and the measure of the truth gained jobs that are placed and not yet launched. One long run can move a mean: three sweeps of the new code gave 0.6 to 0.9%, and 0.6 to 1.5%.
The 13% is a true baseline that was read at the top of a slow swing, on ten servers.

## What failed

| what I built first | what showed it | now |
| --- | --- | --- |
| A job counts as nothing until it is read | jobs that replace others in an event, and are held back, all read as gone | they count like the rest of their workload, if any has been read |
| A new leader trusts its first readings | a server that had just been resumed read as lighter | for 3.5 s a reading is only a lower bound |
| Stray load ends only on a verified reading | trims kept its server unverified | a fall to a quarter counts at once |
| The site's overhead is taken from the baseline first | an overhead that was measured too high hid a fall | only where no sum was stored |
| A baseline under 12 s old has no fall, as before | jobs that ended in a hold's first 2 s stayed in it. That was half of the known bug | any hold counts |
| The stored sum has only jobs that have been read | a job began within a baseline, and half of it stayed there after it ended | the sum has unread jobs as the baseline has them |
| The stored sum has all that an unread job's server draws | in seed 183 two jobs fetched their checkpoints throughout a baseline, and their 350 W each then read as a fall | a fetch is left out of the sum, as it is out of the table |
| The oracle knows only jobs that the plant runs | most of its first findings were jobs on their way into a hall | it counts those, and leaves a baseline its checkpoints and swings |
| The oracle knows nothing of fans, or of jobs that ended unheard before a baseline | stored and random runs in which the leader was right | it allows the fans' share and the baseline's stated range. It demands no job that has just been launched, or that the ledger has given up |

Where a leader falls within 6 s of a hold's beginning or end, the oracle checks only that a drop does not count from too much. I first had it demand what such jobs still draw, but a new leader cannot yet trust those readings.

The known test asked for a new job's true draw in the instant that it was placed, which nothing can know. It now asks that a drop never counts on more than the truth, and on the truth once the job has been read.

**Size.** I expected 550 fewer lines, and the code is about 300 longer: logging the table and speaking to 0.4.0 cost more than the corrections did.

**The drill's checker** rejected right baselines twice over. It took a server to be back when its boot began, and did not see that moving jobs ahead of an event's start holds a hall.

## Three kinds of phantom load

Six random runs had a drop that counted from too much. A dump of every server's figure beside the plant's showed three causes.

| runs | cause | rule |
| --- | --- | --- |
| 165, 211, 92100142, 92100279 | Only the leader that saw a job leave knew that its server's meter, and then its fans, still showed that job. A successor took them for stray load, so a moved job counted twice | The ledger keeps when each server was vacated, for 180 s. It needs no new entry |
| 92100443 | A job was given up on a silent server. The baseline still guessed it there, but the stored sum had only servers with a job, so its going was no fall | The stored sum has whatever the baseline has, on each server with no figure of its own |
| 92000271 | A new leader's first figure for a silent server was the model's, which puts stray load at the peak, and silence never lowers a figure | A guess counts only as far as the server's last reading agrees |

For the first I weighed three other rules, and built none of them. To admit no new stray load to the table early in a term works only while the log has rows, and leaves the bounds counting
those servers at their caps. To keep the times in each replica's memory fails after a restart. A flag in the agent's report is the most direct, but changes every reading's format.

**Two that lasted a second.** In 3022608 stray load ended on a silent server. When that was heard again, the view had it idle, but the table is read only every 0.9 s. Answers in a hold now leave out what the view shows to have ended.
In 92100443 a rank that the ledger had given up ended just before a change of leader. The successor saw only a hot meter, and counted it as stray load. To ignore new strays early in a term would be as wrong for one that
began during an outage, and no reading tells the two apart. So the oracle changed: for the 6 s in which any ended rank may still count, such a rank counts beside its job's new place.

**A phantom fall.** In fleet seed 70127 the hardware ignored a raise three times, and took it 30 s later. Meanwhile the job read as free at its old cap, and its figure slid down to that.
For 45 s after a raise or a change of leader, a reading that has not moved from where a cap held it is now only a lower bound. I first compared it with the cap before the last, which a raise in two steps and a new leader both defeat. To distrust every low reading for that long would have hidden real falls under caps that keep moving.

In stored plan 183 a new job saved throughout a baseline, so it was never read, and both the write and what its first guess lacked seemed to have gone. A write is now left out of the stored sum, as a fetch is, and the reading less the write is a lower bound.

In seed 41 a meter still showed a write after its save had ended, and the figure jumped to that one reading. It now jumps only to the reading less a write, and follows the rest smoothly.

**A stale baseline.** With one sample a second, an offer's baseline was 2% off just after a gang started. Each round now takes a sample while a step lies in a free scope's ten seconds.

**Two reports whose means were 4 to 5% off** were traced in their records, sample by sample. In one, a gang of two started in a hall of six, and the leader heard of it a second later, in a window of 10.5 s.
In the other, a new leader guessed a dead server at its safe cap for the 3.5 s until its switch was read, and the report marked that as estimated. Neither is in the arithmetic, and the manual now states the first.

## Three more, from fresh seeds

- A hall's baseline had more on the meter than in the table, since a cap was falling. That excess was taken to come again, though its job had ended. It now goes in proportion to the load that has gone.
- Power between two readings was their mean, and the load was the later one's. A job that ended during a failover was thus half in the baseline, and could never be seen to go. Both are means now.
- A new job was first guessed from the middle of its rise, at 43% of its draw. Probes then kept it from ever being read at ease, while baselines counted it in full, so the difference seemed to have gone.
  Its agent's figure now replaces a low guess too, and not only a missing one.

## A first guess at the cap

In seed 44 a job was restarted during an event, under the lowest cap. Its first figure was guessed while that cap settled, at 606 W where it wanted 756 W, so 144 W seemed to have gone.
A job at its cap is given its workload's usual draw, but that was done only when a reading outgrew its figure, and a figure at the cap is never outgrown.
Now it is also done for a job that has never been read at ease, and whose figure is no more than its cap. One that was moved with a higher figure of its own keeps that.

## A deep cap that looked like an end

In plan 51040180, 2,515 W counted as gone from a hall where at most 222 W had. Printing the table showed three unregistered servers falling from 1,070 W beyond idle to 230 W,
which was their lowest cap. Stray load was taken to have ended once it fell to a quarter, and no cap was that deep when the rule was written.

A larger factor would only move the failure to deeper caps. Comparing with the present cap would fail just after a raise, while the meter still shows the old one. So a reading
now proves an end only if it is under what the lowest cap would leave, or if nothing holds the server back. The plan passes with that change alone.

Stray load that ended and came back under a cap had a like fault. It was entered at its capped reading less a checkpoint's draw, so 630 W of 4,950 stayed gone. A job at its cap
takes its workload's usual figure, but stray load has no workload. It now takes the figure that stray load last had on that server. A new leader does not know that figure.
