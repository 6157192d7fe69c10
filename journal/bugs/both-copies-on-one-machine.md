# Both copies were on one machine

**Found by.** An independent model tester of the stores.

**How it showed.** With two stores on each of two machines, 7 to 10 of 20 checkpoints had both copies on one.

**Cause.** Stores were told apart by name and hall alone.

**Fix.** `model/spread.py` says which stores may share a shard. The leader's choice, the agent's fallback, the acknowledgement, repairs and
the room all use it. An audit counts a second copy on one machine as missing, which mends older checkpoints.

**Test.** The first four tests in `tests/control/copies/test_faults.py`, and `test_an_agent_keeps_the_copies_apart` in
`tests/shards/test_disk_faults.py`.

**Cost.** Where one of only two storage machines is down, no checkpoint is taken. Two spellings of one host are taken for two machines.
