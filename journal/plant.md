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
