# A guess may fail a save, but must not destroy work

**Superseded** by [owners-check](owners-check.md).

We know an unmodified program only from outside. Fifteen bugs came from guessing about it late, one case at a time. Now `runner/telling.py` sorts its processes once,
as it is told, and `runner/outcomes.py` makes the one judgement that cannot be certain.

## Exit 0, and nothing written

It may have finished, or obeyed. To call it finished loses the rest of the job in silence. To run it again repeats work and results. Two earlier rules each chose
one side for all cases, and testers broke both. This is the evidence that there is:

| evidence | points to | why |
| --- | --- | --- |
| it has deleted some of its files | finished | it would need them to go on |
| it was told in its first 1.5 s, or as soon as it had a handler | obeyed | it had no time to be near its end |
| it has written its files at each order, and never by itself | finished | it would have written them now. An empty file in the checkpoint carries this to the next instance |
| it ended within 1 s | obeyed | a job of half an hour ends in a given second once in 1,800 times |
| none of these | finished | a last phase ignores the order, and takes a while |

A program that is told during a long start, and then exits before its first save, looks exactly like one in its last phase. That remains open. So a `done` that was
inferred says so, and keeps its checkpoint.

In a gang, each rank votes one number in the round that 0.3.0 used for "I wrote". Below 0 means that it stopped, and a save's vote carries its duration. So the rounds are
the same, and a gang can still mix releases. A rank whose files are no good says so by failing the copy, which all releases understand.

## What no rule can settle

A rule sees only what a program does. For each case that `tests/known/test_ambiguous_exits.py` keeps open, another program does the same up to the
moment of the decision, and needs the opposite. `tests/runner/test_habits.py` has the first three of those, with the same bodies.

| what is seen | one program | its twin | the choice, and why it is the lesser harm |
| --- | --- | --- | --- |
| no file yet; exit 0, some seconds after the order | stops slowly | is in its last phase | `done`. It says that this is a guess, and had no acknowledged work |
| no file yet; exit 0 within a second of the order | has just finished | obeys | run again. A job ends in that second once in thousands of times, and one that obeys does so every time |
| a rank that has never saved ends long after those that did | has finished | is a worker that ended its task first | resumed, and the save fails. A missing worker hangs the gang at every first checkpoint |
| some files written; the code that means "saved" | gave up half way | writes only those | acknowledged, and the checkpoint before is kept |

Waiting for more evidence does not help. Whether a gang needs its absent worker shows only as a hang, which looks like slow work, and whether a
rank had finished shows only once it has done its work again. Writes outside the kept files do not tell either, since a worker's task has
results too. Only the job's owner knows, and `--pause-within` is how they say it for the third case.

## Why there is no second local copy

After an exit, the working folder is the copy until the resumed program changes it. Our own mistakes, a resume that fails and a signal that comes too early, both happen before that.
A later crash goes back to the last acknowledged checkpoint, as any crash does.
