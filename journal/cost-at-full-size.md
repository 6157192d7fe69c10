# What the fixes cost at 12,000 servers

The fixes were made on small sites and in the simulator, so the reference site was run on real processes, old and new in turn.
[Performance](../docs/performance.md#this-release-against-030) has each run. The new side was `e2bc769`, which comes before the later changes to
booked drops, cover, meters and the ramp. Those have been run at this size only in the simulator.

- The offer hardly moved: under 1% less. The typical event was accepted and kept in every run.
- Recovery takes half as long again, or twice as long with no faults. Every rise is now charged as if it were instant.
- `rated` shed more than it had to in two runs of three, and lost up to half of its throughput. 0.3.0 did so once, by less. This was not traced.
- One of six one-second offers was refused when taken, against none of six. Its confirmations came after the second was over. The machine was short of
  CPU in that run, as it was in the 0.3.0 run before it, which needed 0.88 s. The refusal is safe, but it breaks the promise that an offer can be taken.
  Three runs cannot say whether it has become more likely.
- A round of the four drills took 296 s, where it took 240, and 37% more CPU in all. The length of each scenario is fixed, so the time goes on
  becoming steady: a site comes up from its safe caps at the slower ramp.

## Later, at `278a290`

One run each of `scenarios/halvard.toml` and `scenarios/failsafe.toml`, on 8 cores of a machine whose other cores were busy. Both passed.
The typical event was accepted in 0.4 s, reached its target in 1.7 s and cost 7.1% of throughput. Recovery took 24.2 s, and power rose at 0.57 MW/s at most.
One run with no old side is no comparison, so the manual's figures were left as they are.
