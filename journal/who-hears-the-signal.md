# Who hears the signal

## The problem

An order's signal was sent once the job's first process had a handler. A wrapper and `mpirun` always have one. Model testers drained real programs in their last phase, after they had put their old handler back.
The programs died, their old files passed the check, and the jobs went back by 380 to 760 steps with no word in `job show`.

## Options

| option | why not, or why |
| --- | --- |
| Every process must have a handler | Monitors, `tee` and `sleep` have none, so no wrapped job would ever be saved |
| Those that had one at the last good order must have one | That list is empty after a move, and a job whose second stage has another name would never be saved again |
| Find out what the wrapper does with the signal | It may pass it on, change it, or make a stop file. Only running the trap shows which |
| Watch who has had a handler, and refuse while one that matters has lost it | Chosen. `runner/handlers.py` |

A launcher that we know by name needs a child with a handler. Behind a shell, a process matters if only shells and launchers are above it, or if it is the listener that has used the most CPU time.
The last look is made with the processes stopped, and the signal is sent before they are continued. For a job that is refused, a new dump of its own is copied, and its server tells the leader, so that offers stop counting on it.

## What failed

A model tester broke the first version in these ways within half an hour, on real daemons. Each now has a test.

| first version | what happened | now |
| --- | --- | --- |
| A listener that ended with no successor blocked orders for good | `gzip` handles TERM. A wrapper that ran it on each resume was never saved again | Good orders show who is needed, and that travels with the checkpoint. An ended process blocks for ten times as long as it ran, at most |
| A launcher's own child needed the handler | `timeout 24h run.sh` signals the whole group, and was never told | A shell under a launcher is looked through |
| Every signal was sent to stopped processes | SIGCONT discards a pending TSTP, and the save hung | The signals of job control are sent with no stop |
| One fruitless second trial failed the job | A good program that evaluated for 25 s was never moved again | See below |
| Any busiest listener that ended was missed, unless a program of the owner's was above it | The first of two parallel tasks ended all saves, and a wrapper in Python still killed its last stage | While others listen, an end matters only if a program with no handler has started since |
| Any moment with no handler took the job out of offers | Each gap of 3 s between stages brought an unasked save | The gap must outlast `--pause-within` by 3 s |
| A gang shared one limit on the pause in its dumps | A rank that never dumps was always over it, and was stopped every 40 s | Each rank has its own |

The first version also read the whole process table for each look. On a loaded machine, a rehearsal that was placed between two dumps then met the second, in one run. Looks now follow the kernel's lists of children.

## Programs that pass among their own dumps

A program that dumps every 0.4 s, and only exits when told, passes its rehearsal. If its dumps later become rare, each move costs it all its work since the last.

| option | why not, or why |
| --- | --- |
| Never pass such a program | Our own LAMMPS example dumps several times a second, and obeys. No drain would move it |
| Give up at the first order that brings nothing | A program that loads slowly after a move looks the same, and would never have a checkpoint again |
| Pass it, and try it again when its dumps cease | Chosen. While they go on, an order costs less than five of their gaps, or 10 s |

At that trial, new progress or a rewritten file is proof. If it writes nothing it gets one more, after a minute with no dump. So a program that never saves loses about 70 s in all, by calculation, where it lost work at every move.
The doubt must outlive a move, so it is kept in a small hidden file of the checkpoint. That needed no new format.

## What is left

- The first order still costs a program that has a handler and does not save. [The twins](rehearsal-between-dumps.md) still look alike. A program with no handler under `mpirun` is no longer one of them.
- A handler that the language's runtime always has cannot be told from the program's own. Nor can we see that a wrapper changes the signal.

Both have expected failures in `tests/known/test_unseen_handlers.py`, and `job show` reports both losses.

## What it costs

Each order stops the job's processes for the look, with at most 50 ms of waiting for them. A program that passed among its own dumps has its check run about every 2 s from then on. Neither was measured.
