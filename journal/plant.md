# One plant for drills and the simulator

**Problem.** A drill's plant is shared by up to 120,000 agents, their guards and the controllers,
any of which can be killed or frozen at any instruction. The simulator needs the same physics with
no processes and no clock. Agents and guards may not import numpy.

**Options.** Only the last was built; the others were ruled out by reasoning.

| option | why not |
| --- | --- |
| a socket to a plant process | two calls a second for each agent make 240,000 round trips a second at `campus` |
| shared memory under locks | a frozen agent would hold its lock, and so stop its guard |
| shared memory with a queue of commands for each writer | two queues a server to scan, for an effect smaller than one step |
| shared memory, where one 8-byte store commits each change | chosen |

A cap or a pause is packed with its time into one word, so agent and guard cannot tear each other's
commands and the plant's step adds no lag. Launches and stops go through a ring of four for each
server, since an instance that lived between two steps must still be in the record. Readings are
published as a value and a slope. Without the slope an agent that measured progress over 1.5 s
would be wrong by up to a step, 3%.

The price: of two different cap commands that both succeed within one step, only the later moves
the cap.

**Measured,** on one core of a busy 32-core machine:

| servers | a step | first version, the step that pauses every server |
| --- | --- | --- |
| 96 | 0.04-0.05 ms | 0.3 ms |
| 12,000 | 0.4-0.6 ms | 9.8 ms |
| 120,000 | 6-10 ms | 50 ms; 15 ms once only servers with a save in progress were looked at one by one |

`scan` takes 0.6-1.4 µs and `read_w` 0.6-1.1 µs.

**Where the physics could be read two ways,** the reading that is harder on the controller was taken.

- "The most that the server's job can want", from which a lowered cap starts, includes `checkpoint_w`.
- A rank held at a checkpoint draws full power, as a rank that spins does.
- A running job's one checkpoint is at progress 0, and its `work_s` counts from time 0, so that no
  job ends during the warm-up.

## Slices

**Problem.** A slice lasts 0.2 to 0.6 s, and the simulator steps every 48 ms. A job that runs for a tenth of the time survives only if its ranks overlap
for a whole 0.2 s, with 10 ms to spare. A plant that looked at patterns once a step would time such jobs out, or spare ones that should fail.

| option | why not |
| --- | --- |
| Step at each edge | With clock errors no two servers share one: 11,000 edges a second at 12,000 servers |
| Shorter steps | 1 ms is 48 times the cost, and still a tenth of that margin |
| Chosen: each server has the time of its next edge, and a step takes those that are due, in rounds, each at its own time | |

A gang's stops and resumes come from a running count of its stopped servers. At each, the plant works out the moment at which the job will fail if nothing changes,
so no window is slid. For the least share that is 20 s after the start of the running that it still needs. A test compares random orders and uneven steps with a
count by the millisecond, written from the rules' wording.

A drill stepped every 25 ms, which is exactly the spacing of the phases, so each job would have been sampled at the same points of every slice. It is now 24 ms.

The first sweep with fans showed 35 broken leases in 372 runs. The check was wrong: it read the draw with the fans' lag, which no cap holds, and allowed only the rated settle time.
