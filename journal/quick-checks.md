# Quick checks

## The problem

At `427082b1`, `make test` took 36 minutes on two cores, and CI 35 on 32. All figures below are from a 32-core Intel Xeon virtual machine that other work kept busy, so they are CPU time unless they say otherwise.

The first cause was one rule. Only tests of 0.3 s or more were recorded, so a test with no record counted as cheap, and so did every new simulation. About 600 of them were not.
CI paid for them twice: in `make test` on three workers, which can have taken 24 of its 35 minutes, and again on the lowest versions, in batches that counted each at 0.2 s.

## What each change gains

| change | its own gain |
| --- | --- |
| `make test` has a budget, and a test with no record is outside it | 72 core-minutes became 7: see below |
| The lowest versions get only those simulations that are in the budget | about 55 core-minutes of CI, as an estimate from the same figures. Every quick test in real time still runs there |
| Warmed-up sites are forked | 282 s became 238 s for two files of 29 tests. A copy saves the whole warm-up of 1.8 s, and costs about 0.05 s |
| Batches shrink from 150 s to 30 s, where all were 45 s | 927 batches of simulations became 385. At about 2 s each, that is 18 core-minutes |
| Less work in each step of the log, the event queue and two oracles | about 2%: 30.8, 31.3 and 32.6 s became 30.9, 31.3 and 30.9 s for seeds 4, 5 and 13, run side by side. That is within the noise |

## The budget

The first budget was six core-minutes, and a fresh clone then took 6 min 42 s on two cores that others used too. Of that, 56 s went to the install and about 30 s to collecting.
The tests took 628 s. The simulations' figures came from a quicker machine. And the runner's tests read all of `/proc`, which had 1,049 processes, while their figures came from a namespace with a handful: one took 5.5 s in place of 0.11.
So eight core-minutes cannot fit in five minutes, and the budget is five.
With that, a fresh clone ran 4,515 tests in 5 min 8 s, on two cores that had no idle time before it began. It used 417 s of CPU with its install, or three and a half minutes of two cores. It has not been timed on a quiet machine.

The cheapest tests alone would never start a daemon or keep an event, so eleven are marked `main_job`, and always run. They take about 140 s of the budget.
The rule that each file's cheapest test runs is gone. A function whose cases are all cheap has one figure, so that every test can have a record without a file of 9,000 lines.

A forked test is charged the warm-up that it was spared. Otherwise the budget would take the second test of each site, leave out the first, and pay for the warm-up unseen.

## Copying a warmed-up site

1,436 tests begin with a `LiveSite`. They have 596 different sets of arguments, or 712 if each file is counted apart. So about 700 warm-ups can go, or 20 to 40 core-minutes.

| option | |
| --- | --- |
| `copy.deepcopy` | It does not copy closures, and parts arrays from the memory that they are views of. |
| Pickling, with rules for those | Begun and dropped. The leader also has weak references and a cache keyed by `id`, so a copy could differ unseen, and each new kind of object would need a rule. |
| Fork before each test, and have the parent make the sites that children asked for | Not built. It learns the arguments too late, so every site is warmed up at least twice. |
| **Fork where the test makes its site; the parent abandons the test** | Chosen. The copy is exact, and no site is warmed up twice. |

The plant's board was shared anonymous memory, which a child would have written for its parent. It is now private.
The parent first left a test by a `BaseException` of our own. Pytest's fixtures clean up only after the exceptions that they know, so the next test with the same fixture failed. It now leaves by `pytest.fail`.

## Where a simulated run's time goes

Sampled every 2 ms over seeds 1, 3, 4 and 13 and one `LiveSite`, at `e323243b`, just after slices had left the leader.

| part | % |
| --- | --- |
| the leader's round | 43 |
| of which: the look (`Observer.observe`) | 8.1 |
| the jobs (`JobDesk.arrange`) | 8.1 |
| recording the second's power (`PowerRecorder.sample`) | 6.8 |
| the plan | 6.6 |
| the ramp's book (`RampDesk.grant`) | 4.4 |
| controllers' messages, of which most are heartbeats | 11 |
| the oracles of bounds and loads, mostly in the product's own bounds | 11 |
| requests, of which status is 4.5 | 6.2 |
| the plant's steps, with their oracles | 5.9 |
| asking each controller when it next wakes | 4.2 |

No function has over 2% to itself. A run makes 130,000 calls for each simulated second, and a round's arrays have about 20 elements, so the cost is in the number of calls.
Warm-ups took 35% of a run while stops were measured, and 17% after.

The guess that the rig's own costs would give a tenth was wrong. What is left cannot go while every seed's run stays the same:

- **A round at rest does all its work.** With no limit and nothing waiting, it could keep the last plan and the last claims, and tend the jobs once a second. Those three are 19%.
- `Agenda.kept_down` makes a whole floor in each round of an event, even if no server is off (2.3%).
- `FreeSpans.mean` walks ten seconds of spans about 15 times a second, and `Grants.chase` makes a dozen arrays when nothing is owed (1.3% and 1.6%).

The simulated month needs about 15 minutes of one core, by its first 500 s. CI cannot end sooner than that, plus its first install.

## What gave nothing, or too little

Seeds 4 and 13 took 17.9 and 18.2 s, and the others ran beside them.

| tried | result |
| --- | --- |
| Debian's build of Python 3.11, in place of one built with no optimisations | 16.9 and 16.8 s |
| huge pages for the heap | 17.3 and 17.6 s |
| numpy without AVX-512 | 17.6 and 18.2 s |
| Python 3.14, with the numpy that it brings | 10% less, but one seed's record changed |
| tuning the garbage collector | It takes 0.4% in all. |
| `pip install --no-compile` | 9 s less of 50, which collecting then pays back |

## A second try at 20 minutes

At `e0a859f2` CI took 26.8 minutes. An earlier whole run used 577 core-minutes of CPU in simulations, and about 150 in everything else. That is 22.7 minutes of 32 cores, and the first test starts after 1 to 1.4.
So no packing can give 20. Simulations would have to take a fifth less.

Twelve random runs were sampled again. The largest of our own functions has 1.6% to itself, and the largest file 5%. Plans, the ramp's book and the jobs take 18% of a run, but most of that is in events.
In warm-ups, where nothing is limited, the plan and the book are 11%, and the book's part is mostly claims that move with each reading. So the guess that an idle round could save 19% was wrong, and no short cut was built for it.

| change | its own gain |
| --- | --- |
| `Grants.chase` makes no arrays when nothing is owed | It had 1.0% to itself. |
| `FreeSpans` sums in plain floats, and avoids `np.diff`, `np.split` and `np.average` | It had 2.7%. |
| `freeze` passes its flag by position: 243 ns became 104 | It had 1.6%. |
| Covers for failed caps avoid `np.broadcast_to`, and use arrays' methods | Those calls had 0.7%. |
| `Groups.servers`, and two questions that are asked after every step | They had 1.0%. |
| **All of those** | **3.9%**: 51.8 s became 49.8 for five seeds, run side by side. Nine others gave 4.7%. Each alone is within the noise, so the rows give only what it could gain at most. Orders and records have the same hashes. |
| A batch in real time keeps 0.4 of a core free of simulations, where it kept 0.75 | Up to 2 minutes, as an estimate. Such batches use 0.6 on average, and fill the first half of a run. This starts five more simulations there. |
| The first batches take 240 s, where they took 150 | 372 batches of simulations became 303. At 1.6 s each, that is 2 core-minutes. |

Together they should give about 24 minutes. No whole run has been timed with them.

| not taken, for seeds 13 and 30 | CPU time against a Python 3.11 built with no optimisations |
| --- | --- |
| Debian's 3.11 | 3.8% less |
| conda-forge's 3.11 | 4.8 and 6.9% less. It would save a minute, and need another environment with its own native module. |
| the same with mimalloc on huge pages | 1% more, and 1% less |

What is left changes every seed's run, or plays fewer: slower heartbeats in simulated sites (messages and timers are a fifth of a run), fewer reads of status (5%), and the bounds' oracles at every other look (11% for every look).

A fresh clone's `make test` took 4 min 56 s on two cores, with its install, while other work kept the machine's load near 35. Its 4,899 tests took 234 s.

## Draws

Only 14% of the drawn sites had the default ratings. From seed 10,000 on, 59% have. The seeds under that give the same plans as before, by a hash of the first 320 of each of three draws, and CI also plays the first eight fresh ones.

Three in ten fresh mixed runs have a minute's ramp limit. With a tight limit in each, one of the first eight failed that check wrongly: a schedule was revised to a steep drop, which the manual allows on top of the limit.
The checker knows only of steep events. Until it also knows of firings, standing limits and contracts, a run has either a tight limit or those commitments.
Of the first twelve such runs, one fails: `wattlease simulate --mixed --seed 10034` goes past the fault budget, and passes the limit by 2%. That has not been traced.

## Benchmarks

`427082b1` is the last release that has these.

| deleted | why |
| --- | --- |
| `drills`, `footprint`, `inventory`, `manifests`, `offer`, `scaling`, `soak`, `work_lost` | last run on 0.5.0 or earlier |
| `etcd`, and the comparisons with it in `failover` and `fanout` | last run on 0.1.0 |
| `archive`, `lease_length`, `random_sites`, `uploads`, `wire` | Each served one decision, whose figures are in the journal. |
| `slices`, `gpu_slices`, `programs` | They measured only slices and stops. |
