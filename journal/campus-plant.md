# The plant's throttle, feeds and batteries

## Where the feeds live

A feed's meter shows the sum of several halls, and in a large drill those halls are on different machines. Each machine has a plant of its own, and until now plants met only in the merged record, after the run. A meter that controllers read needs the sum while the run goes on.

| option | why not, or what it costs |
| --- | --- |
| Each plant runs its own feeds. | A feed's halls would have to share a machine. At 300,000 servers on six feeds that is 50,000 agents a machine. Not built. |
| One plant for the whole site. | Its step takes 34 to 55 ms at that size, and the record needs one every 24 ms. See below. |
| **One helper for all feeds and blocks, to which each plant sends its halls' watts.** | A step takes 0.16 ms with 6 feeds and 36 blocks. A report may be one step old, so a meter can lag up to about 50 ms more than rated. A partition between machines would freeze the halls that it hides. |

The record does not trust those reports. It works the feeds out again afterwards, from the plants' own samples and the blocks' log, through the same class.

## What a step costs

A site of 300,000 servers, with 46,000 jobs that have a least speed. Each figure is the median CPU time of a step, from one run on a busy 32-core machine.

| servers in the plant | no commands | every server's throttle changes once a second |
| --- | --- | --- |
| 12,500 | 1.1 ms | 2.0 ms |
| 25,000 | 2.1 ms | 4.1 ms |
| 300,000 | 34 ms | 55 ms |

A throttle command costs its agent 11 µs. That includes seeding a generator from a word in shared memory, which gives each server a stream of failures of its own, whichever process asks. Drawing from the server's existing generator would have changed the meter noise of every stored seed.

## Cooling at time 0

Cooling must be settled at time 0, but a site comes up through a dip: its servers are capped until they have leases. With the true lag from the start, cooling would still be recovering at time 0, and would have to jump. With no lag before time 0, a controller that learns the lag would learn that there is none. So it stands still until time 0, at the share of what each hall first drew. Neither other way was run.

## Where the checks are strict

- The plant's `jobs_too_slow` sees only jobs that have servers. A job that is parked has no speed at all, and no one plant can tell that it has not started elsewhere. So the history is checked for that.
- "One block's trip or revert" is taken at its word. Two blocks that let go within a second of each other are not excused, since staggered timers are the controller's duty.
- A step of other load excuses samples over the target, and not the mean over the window.
