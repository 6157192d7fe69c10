# Running a drill on separate machines

One machine cannot show a real partition, a power loss that drops unsynced writes or a stepped clock, and `campus` needs more than its 32 cores. The local drill assumes one machine in four places: an injector that can signal every process, one plant, a plant that reads the stores' disks, and one clock.

## Choices

**No orders between machines.** A central injector would need a command channel, which the faults would also hit. Each machine instead draws the same victims from the seed, and acts at an agreed time. For `on_accept` it polls the public API every 20 ms. Who leads is settled when the event is due: asked any later, a successor's machine would kill the successor too.

**Evidence is joined afterwards.** A plant cannot know what is on another machine's disk, or that it has been partitioned. So stores' machines log their listings, plants log every server's draw four times a second, and the merge replays the lease check and looks up each acknowledgement. A final audit alone would miss copies dropped by a power loss, since newer checkpoints replace them within a minute. So there is also an audit at each store's return.

## What went wrong in the harness

- The first loopback run passed without killing the leader. It asked `/readiness`, whose answer does not name the leader. A fault that no machine injected is now a finding.
- The first 1,200-server site had a ramp limit of 0.1 MW a second, and was not steady after a minute: the room kept for the jobs' swings took most of the budget. The scenario got 0.2.
- 12,000 agents in three halls ran a 32 GiB machine out of memory at about 6,500 of its 8,000 processes. The guess was 2 to 4 MB a process. A forked guard had dirtied 2.7 MB of its parent's pages, and an agent 7.5 to 8.5 MB. Six halls take 23.5 GB each.
- A first `campus` run was stopped in its warm-up, because two of its 78 machines had not started.
- The merge first trusted the calendars. `fast` on seed 5 then failed `copies`: one second copy was first seen missing 1.4 ms after its acknowledgement, and present 23 ms later. That hall's clock had been measured 52 ms behind that store's, and clocks differed by up to 0.11 s in all. A tolerance would have weakened the check, so the merge now subtracts each machine's measured offset. All earlier records were judged again. That finding went, no other verdict changed, and times to target moved by -62 to +32 ms. The runs of `halvard`, and seeds 1 to 3 of `fast` and `campus`, predate the measuring of the clients' clock, which is taken there to be the leader's.
- Two faults did not bite at first. A leader's disk, filled late in a run, never failed a write; the likely reason is that SQLite was reusing its write-ahead log. Filled at 3 s, the leader exited within 0.3 s. And with disks capped for only 8 s, an acceptance took 169 ms. With the cap on from the start, and a synced write measured at 0.7 to 0.8 s beside the load, it took 520 to 643 ms.

## The fault runs

| run | events accepted | status reads | checkpoints | moves | elections | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| partitions | 7 | 4,004 | 2,161 | 256 | 9 | promises kept; failed `baseline` with a hall cut off |
| power, disks and the leader's clock | 8 | 4,768 | 2,394 | 346 | 3 | passed |
| full disk and replacement | 4 | 3,398 | 1,507 | 254 | 2 | passed |
| slow disks and every clock | 5 | 3,128 | 1,451 | 216 | 4 | the last event was missed |
| leader cut from the relays at 39 s | 4 | 2,051 | 544 | 101 | 0 | passed |
| the same at 18 s | 4 | 2,051 | 789 | 107 | 0 | promises kept; failed `baseline` just after a ramp |
| the same at 67 s, after the fix | 4 | 2,052 | 850 | 146 | 1 | passed |
| slow disks and every clock, after the fix | 5 | 3,065 | 1,383 | 216 | 4 | passed |

The code changed between runs, and each fault plan ran on one seed. The cut from the relays was meant to come just before a booked event's shedding, and came late all three times.

## What it found in the product

- **A leader that had its quorum but no relay never gave way.** Twice it stayed for over 35 s while all 1,200 leases lapsed. No event was missed, but only because shedding had begun before the cut, once by less than half a second. A leader now resigns when most relays are out of reach.
- **A step of every controller's calendar ended a window early.** The clocks went a minute forward with 27 s of the window left, and delivery was 47%. The median of the calendars does not help when one time server moves them all. A leader now keeps the end of a window that it has begun to shed for.
- **Slow disks on every controller make elections repeat.** With a synced write at 0.7 to 1 s, status reads stopped for 1.3 s after one leader kill, and for 8.3 s after another, through four leaders. Power fell meanwhile, and the target held. The write outlasted the election timeout: see `slow-disk-elections.md`.

The failure just after a ramp was a request sent 7 s after a deep event's ramp had ended, with a baseline 1.2% off. The leader still counted the site as ramping back, and arriving jobs had raised its load.
