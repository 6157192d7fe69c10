# Many saves under one ramp limit

**Problem.** `saves` has 4,000 jobs that each save every minute, which is 67 checkpoints a second. It got 9.6, with the stores idle. The target was 55.

**Cause.** A program may idle while it saves, so each save claimed its job's whole draw. The jobs have about 31 MW above idle, so the scenario asks for 520 kW of saves a second.
Swings leave the book about 460 kW, and saves could have half. Each claim lasted about 2.6 s: the save, the meter's lag, the wait for a report, and a second of lingering. That is 90 kW a second.

## What can be shown to cancel

The plan was to claim only the change in how many saves are under way, since a steady stream's dips and returns cancel. **That is not safe, and was not built.** When a leader dies, the dips stop and the returns go on.
Nothing bounds how they bunch, since each program comes back when it likes. With saves of 2 s at the scenario's pace, 1 MW would be away.

A weaker thing holds whatever programs do: power can rise in a window only by what was away as the window opened. A job that leaves and returns inside it adds nothing.
So the claim is the most that was away at one moment of the last second, where it had been the sum of all that were away in it. A new save needs room only beside those that are away now. All that are away can always come back together, with a leader or without.

The rate is then the room, divided by the time until a job is known to be back. For 520 kW a second that time must be well under a second, which no reading can do: meters lag by 0.5 s, and agents report once a second.

## The program's word

A program that uses the API leaves `safe_point` once every rank has its files. That is the same moment as the end of a `step` pause, whose rise the book already expects within `pause_settle_s`.
But a program can idle afterwards, and one of the tests has always had one that does. So the word has to earn its trust:

- Each word is held to the first reading that can tell. Watts that were back count for it, and those that were not count ten times against it.
- A new leader goes by readings until one room's worth has been borne out, which takes it about 3 s here.
- An instance that was late is never again taken at its word, and so stops counting against the others.

With the proof taken out, the test in which all programs stay idle rises by 70 kW against a limit of 40.
What is left is one late return of a trusted site's job, unclaimed for up to about 2 s. An undeclared swing has the same gap, and the guarantee lists it.

## Figures

The simulator ran the scenario at a 32nd of its size, with the same mix by watts. Its figure is the share of the checkpoints asked for. "Kills" are four deaths of the leader. The drills had 12,000 servers, on a machine with a load of 30 to 70. Each figure is one run.

| | simulated | with kills, and programs that idle up to 0.2 s | the same, up to 2 s | drill, each second |
| --- | --- | --- | --- | --- |
| before | 0.18 | 0.15 | 0.09 | 9.6, on an earlier commit |
| the most at once, the word at the upload's end, and 85% of the room | 0.78 | 0.42 | 0.09 | 36.7 |
| a low reading from during the save no longer overrules the word | | 0.56 | 0.13 | |
| the word is sent before the upload | 0.77 | 0.56 | | 51.8 |
| with a return of 9 s in place of 13, which is not part of this change | | | | 55.5, 55.0 |

The first three changes were not timed apart. By the arithmetic above, the most at once gives 1.6 times, the word 4, and the wider share 1.7.
The steepest rise was 0.56 to 0.61 of the limit in every simulated run, and 0.62, 0.72, 0.89 and 0.91 in those drills, whose steepest second may have been the event's return.

Another drill had programs that idle for up to 0.2 s, and killed the leader four times among their saves. It took 39 checkpoints a second and kept every promise, with a steepest rise of 0.88.

**The simulator hid the largest real cost.** Its uploads are instant. On real processes the leader heard of a save only after two TLS uploads, and with checkpoints of 40 GB that is seconds in which the job is long back at work. So agents now send `Written` as the upload begins.

**The limit.** A claim now lasts two rounds, or 0.4 s: the word comes within 0.1 s, and the rise has 0.2 s. About 330 kW are away on average, since a gang of 355 kW must wait for the others to drain. That is 820 kW a second, or about 95 checkpoints.
The run's mean is lower because no routine save begins in the event's 20 s or its return, and a period counts from the last save, so those are never made up. To save during events would gain a sixth, and was not tried: writes raise power just when it should fall.

Slow saves gain little, and cannot gain much: a site whose programs idle for 2 s can save one room's worth in 2 s.

## What idling programs showed

The plant's programs had never idled in a save, so only two tests had exercised the claim. `true_save_s` and the variation `frequent_saves` now do. It was forced on about 90 fresh runs, and the plans of the three bugs are stored as `saves-SEED`.

| finding | outcome |
| --- | --- |
| Rises of up to 2.7 times the limit, as jobs were parked | My plant was wrong: it brought a held program back to full power. It now idles only in routine saves. |
| A gang came back from idle while its upload drew too, at 1.04 of the limit | An old bug. The test of whether it needs a cap now counts the write. |
| A job's load was said to have fallen by 326 W | The old leader saved too seldom to show it in that run. A lagging meter showed the dip after the save had ended, and the table of loads believed it. |
| Orders that came 5 s late began saves with no claim, 10.8 kW against 6.3 claimed | An old bug. A report of a job at work, from before its order had come, counted as its return. The claim now stands while the attempt does. |
| Two runs with gangs that no cap makes fit | The guarantee's stated exception. The variation does not make such gangs idle. |
| A server drew 1,424 W against a bound of 1,416, in a mixed run that the old leader passes | Not mended. Its workload was declared 15% low, and its jobs saved every 5 s, so no agent ever watched a whole swing of 13 s. A new job then counted as declared. The check excuses that, but seems to have taken the new job for the last one on that server. |
