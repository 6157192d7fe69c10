# A line in a wrapper's log passed for its program's save

**Found by.** An independent model tester of unmodified programs, by reading. Testing that lead showed two worse cases.

**How it showed.** A wrapper logged the order in a kept file, made a halt file and ended. Its program, which catches no signal, was killed 5
s later as a monitor, and the old files were acknowledged. Under a launcher the same happened after 10 minutes. And a program that had
declared over 10 minutes to a safe point was killed before it got there.

**Cause.** Any write to a kept file counted as the save. The long wait left out `--pause-within`, which the leader's patience has.

**Fix.** Whole lines, under 4 KiB, that were added to a file that had whole lines are no sign of a save by themselves. They still are once a
process under the wrapper has ended, or if only forks of the first process are left, since some programs save by adding a line. The long
wait has `--pause-within` added.

**Test.** `tests/runner/test_long_waits.py`.

**Cost.** A program with no wrapper that saves only by adding a line, within a second, beside a monitor that is no shell script, waits 10
minutes for it.

**Tried.** Not built: treating every file that grew as a log, since a state that is written again in place grows too. A log that the order
itself creates still counts as a save: it looks like a state of one line.
