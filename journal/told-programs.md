# A guess may fail a save, but must not destroy work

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

## Why there is no second local copy

After an exit, the working folder is the copy until the resumed program changes it. Our own mistakes, a resume that fails and a signal that comes too early, both happen before that.
A later crash goes back to the last acknowledged checkpoint, as any crash does.
