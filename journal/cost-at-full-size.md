# What the fixes cost at 12,000 servers

The fixes were made on small sites and in the simulator, so the reference site was run on real processes, old and new in turn.
[The last section](#each-run) has each run. The new side was `e2bc769`, which comes before the later changes to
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

## Each run

`drills.py NAME --runs 1 --seed 842001`, on 0.3.0 and on `e2bc769` in turn. The four drills ran side by side, each on 8 cores of a 32-core machine. The table has every run.

| drill | | 0.3.0 | `e2bc769` |
| --- | --- | --- | --- |
| `rated` | offered and kept, MW | 18.08, 18.09, 18.08 | 18.05, 18.05, 18.07 |
| | request to acceptance, s | 0.88, 0.49, 0.50 | 0.73, 0.45, 0.77 |
| | delivery, % | 105, 104, 109 | 107, 115, 112 |
| | throughput lost, % | 40, 39, 45 | 41, 50, 49 |
| `real` | offered and kept, MW | 15.74, 15.80, 15.77 | **refused**, 15.69, 15.67 |
| | request to acceptance, s | 0.75, 0.53, 0.58 | none, 0.84, 0.68 |
| | throughput lost, % | 38, 38, 36 | none, 36, 43 |
| `halvard` | time to target, s | 1.68, 1.62, 1.67 | 1.67, 1.65, 1.75 |
| | recovery, s | 13.0, 13.9, 13.4 | 20.7, 20.3, 20.6 |
| `calm` | throughput lost, % | 3.95, 3.94, 3.96 | 3.93, 3.94, 3.94 |
| | recovery, s, against a target of 15 | 8.8, 8.7, 8.7 | **16.5, 16.6, 16.6** |

Every run passed its checks but one. There an offer of 15.66 MW was refused when it was taken, because too few servers confirmed their orders within the second.
