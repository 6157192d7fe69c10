# Telling a worker from a rank that has yet to save

An unmodified program's check prints `none` for both. A gang whose rank 0 had saved step 100, and whose rank 1 had not, was acknowledged and ended with a wrong result.
Once a rank has printed a number the doubt is over, since less than its last is refused. So only a gang's first save is in question.

| option | outcome |
| --- | --- |
| A new word or option for workers | It is the only proof. But every released gang with workers would stop being saved until its owner changed it. |
| Wait a fixed time for the other ranks | A dump can take any time. |
| Start the gang over, and believe `none` if it comes twice | Each healthy gang with workers would lose a minute, and a rank that always runs out of memory in its save would be believed. |
| Require a worker to exit with 0 | Workers commonly die of a reset connection when rank 0 leaves. Those jobs would fail for good. |
| Use the evidence that there is | Taken, as below. |

**A program that dumps by itself.** Its ranks work in step, so when one has made a second dump, all are past their first. Until then a copy with a `none` in it is refused, and the job runs on.

**A program that was told, and has ended.** There is no waiting here, since to resume it in place is already the wrong step. The rank fails if it was killed or crashed, or if it has left a
new file that is not kept, such as a draft. A file that every rank writes as it exits, such as timings, is let pass if the ranks that saved left one too and have the same exit code.
So is one that differs only by its numbers from a file that was there before the order. Without that, a model tester's worker that wrote a frame at each step failed its healthy gang for good.

**What is left.** A rank with state that exits with an error in its first save, before it has written a byte, looks in every way like a worker whose connection was reset. So does one whose
wrapper hides that it was killed at that point. The manual asks for a `--resume` that fails when it finds no state.

## The evidence was dropped

What was left gave a wrong result with default settings and one fault, so the first option was taken after all: only `WATTLEASE_SAVING_RANKS` makes a rank a worker. A gang with workers that does not set it loses its first minute, is never told again, and is told why.
To read the hidden exit code would not have been enough, since a program can catch its own error and exit with 0.

Two more ways to the same wrong result went with it. A rank whose own dumps all failed passed for a worker at the gang's second dump. And a gang that exited with 0 by itself, with one rank's save missing, was resumed with no test at all.
