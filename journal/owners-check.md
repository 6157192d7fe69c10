# Only the owner's check says "saved" or "done"

## The problem

With `--checkpoint exit` the keeper stopped a program, and then guessed what had happened from exit codes, timings, file names and tracebacks. Over twenty known bugs
came from those guesses: torn saves were acknowledged, good ones were voided, finished programs were run again and unfinished ones were called done. The worst needed no fault at all.
A program that only dumps by itself went from step 308 back to 20 at every routine checkpoint. [told-programs](told-programs.md) had already shown why mending did not end:
each failing test had a passing twin that looked the same from outside, and needed the opposite.

## Options

| option | why not, or why |
| --- | --- |
| more evidence, such as hidden exit codes through pidfds, or bytes written by each process | That was the design until now. It had grown to 970 lines, and each new rule had a twin |
| take a successful resume as proof | A resume whose file is gone succeeds, and starts from nothing. A torn file may load. It cannot tell "done" from "stopped" |
| CRIU | Not tried. It is not known to move an MPI or NCCL gang to other hosts |
| an optional check | The default would keep every bug |
| a required check that prints a number, `done` or `none` | Chosen. "Progress never goes back" becomes a comparison of two numbers |

The change took 940 lines out of `runner/`, and put 478 in. The ready checks are about 120 more.

## Decisions inside the rule

- **No progress is kept in the log.** The plan was a number in each shard. But a restored rank has to run the check before it resumes in any case, and that reading is its floor. So the manifest is unchanged.
  The log gains one entry, `Rehearsed`, since offers and drains must know whether an order has worked.
- **The check runs on the working folder and again on the copy.** With the copy alone, a mistyped `--file` or a full disk would fail the job and lose its work. With both, that is a failed save, and the
  program resumes in place.
- **An order in a program's first 30 s settles nothing.** Read strictly, "no new progress, so never again" would catch a move that comes just after a routine save, before one more step is done.
  That is plain use. The cost is that a program which never saves when told can be stopped twice, and not once, if its owner asks for a checkpoint as it starts.
- **A move by hand is its own rehearsal.** It only happens if the save passes, so refusing it would protect nothing. Drains and parking wait.
- **A program that does not react is not killed at the deadline.** The first draft of the rule killed it, which loses ten minutes of a healthy run. It is left running, with the stop file removed. It still counts as told,
  so if it ends later the check decides. Only a gang in which some ranks have ended and others have not is killed.
- **A rank with no state is killed for another's progress only if nothing on it catches the signal.** Otherwise a rank that is slow to its first save looks like a worker, and would be acknowledged empty.
- **A live copy needs every kept file to stand still.** Letting files grow, for the sake of logs, was rejected: a dump that is being streamed only grows too, and a step file can be replaced after the data was copied.
- **`done` beside `none` is not a finished job.** It is the usual end of an MPI gang, but also one rank finishing before another's first dump. To call it done would be a guess, so the other rank is run, and the manual tells owners to have workers print `done`.
- **The ready checks require `--done`.** A last step number would be simpler, but LAMMPS and Lightning both save that step before the script writes its result.
- **The signal is sent once more** if the first process is a shell, nothing caught the signal then, something does now, and the check's answer has not changed. The old rule also asked that no file had been written, and so a log hid the miss.

## An order that meets the program's own dump

The rule said that one order with no new progress ends all telling, and the first version refused the hold as well. A tester broke a booking with that, and with no fault. A trainer that had passed its rehearsal dumped and then
evaluated for 2 s of every 6. Told during evaluation, it had nothing new, so it was not parked, and the event was missed at 2.2 times its target.

Refusing the hold was simply wrong: the program has ended by then, so nothing is saved by staying. A job that has passed now leaves from any whole files. For when to stop telling it, take that trainer, where one order in three is level:

| give up after | chance that the trainer is given up | stops that cost work, for a program that never saves when told and passed by luck |
| --- | --- | --- |
| one level order | a third, at each save | 1 |
| five in a row | about 0.3% at each save, or 12% a day at one save in 30 minutes | 5 |
| four in a row, and one more for each good order | under 1% in an instance that began with its rehearsal, and about 2% in a later one. Chosen | 5 |

These figures are calculated, and not measured. An order to hold never ends the telling, since a promise may rest on it. The rehearsal itself still has one try, because nothing counts on the job yet, and a second would cost a program that only dumps by itself its work again.
This also means that a Lightning job which crashes in one save, and leaves its older file whole, is still told afterwards.

## A program that ends untold

The first version still took an exit code at its word when no order had been given. A tester sent a program its own signal from outside: it saved step 120 of 300 and exited 0, and the job was called done and its
checkpoint deleted. One that wrote its result and then failed in teardown was run three more times. Now the check is asked at every end.

The hard case is exit 0 with no new progress and no `done`. The program may have finished under a check that cannot say so, or have been stopped before its next dump.

| option | harm |
| --- | --- |
| call it done, and keep the checkpoint | a false `done`, on which other work may be started |
| count an ordinary failure | a finished job is run twice more |
| fail it for good at once, and keep the checkpoint | Chosen. Somebody has to look, but nothing is repeated or lost, and the cause names the check |

With new progress it is resumed, so a finished program whose check never prints `done` can repeat the work since its last dump, once.

## One path for the working folder

Lightning records its folder's real path in each checkpoint. After a move it took `last.ckpt` for another run's, wrote `last-v1.ckpt`, and every resume went back to the move's step. The check alone makes that visible,
as an order with no new progress, but the work is lost once. So the keeper bind-mounts the working folder at `/run/wattlease-work`, in the rank's own mount namespace.

It does so only with `--checkpoint exit`. No other job's working folder comes back, and a `save` of the Python API could no longer link or rename from it into the checkpoint's folder, across the mount.
Mounting the whole rank folder was rejected, since a lost state folder is noticed by that folder's inode. A side effect is that `/proc/PID/cwd` no longer names the server's folder, which some test rigs had relied on.

## Evidence

`tests/runner/test_drawn_habits.py` draws a wrapper, a helper and a program's habits, gives orders at random, and crashes the program before, between or after its two files in one of six ways. It judges by the steps that
the program really took. On 6dd6ba0, with the check left out and `--saved-code` put back, 19 of 48 seeds fail:

| seeds | what was seen | the old bug |
| --- | --- | --- |
| 14 | it was run again once finished | a program that finishes as it is told, with or without writing its files |
| 2 | it went back 5 times with no crash | a program that only dumps by itself loses its work at each order |
| 2 | it is done, with work left | one stopped slowly before its first dump; one crashed with code 0 |
| 1 | a checkpoint is torn: steps 33 and 29 | a failed save whose code the wrapper hid |

The first version drew a crash for one order in six. It found the first three kinds, and no torn checkpoint in 48 seeds, so each run now ends with one.

The real programs are crashed by lowering their limit on file size, so the kernel cuts a real write short. LAMMPS 29 Sep 2021 leaves a restart file with no closing mark, and Trainer (transformers 5.27.1) an incomplete folder.
Both fail the check and go back. Lightning 2.6.6 replaces its file at once, so its older file is whole. All three end bit for bit as an undisturbed run does.

Trainer's `train()` returns normally when it is told to stop, so a script that writes its result right after it would make any check lie. The example tests the step first.

## What it costs

- Every `--checkpoint exit` command needs a check, and jobs from before the upgrade are never checkpointed again.
- Each job is stopped and resumed once more, after a minute. Until then, parking it backs no offer. Caps and pauses are unchanged.
- A save runs the check three times, and twice a second more while processes linger.
- A rehearsal that happens to meet the program's own dump fails, and that job is never moved or parked. That costs offers, but breaks no promise.
- A helper that outlives a failed save holds the job for the whole 10 minutes. The old keeper left at once when it saw the exit code.
- A hard link with no room for a copy now fails the save, even if the program never changes that file.
