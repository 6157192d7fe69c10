# An empty checkpoint was acknowledged over a good one

**Found by.** An independent model tester of unmodified programs, with real daemons.

**How it showed.** A resume script renamed or unpacked the kept file. A move before the program had written the next was acknowledged with
no file, and the job began again at step 0.

**Cause.** A rank that had once had files was taken to have them still.

**Fix.** At each exit the keeper looks for the files from which the program was started. If one that was not empty is gone, and nothing else
has been written but lines at the ends of files, the save fails. That holds until the program writes one, and it is left to run towards that
as one with no file is.

**Test.** `tests/runner/test_consumed_files.py`.

**Cost.** Such a program loses its work since the resume at the first two orders, as one with no file does. One that saves only by adding
lines, and deletes another kept file for good, takes no more checkpoints in that instance.

**Tried.** Not built: refusing to tell a program whose file is gone. One that unpacks its file, and packs it again when told, would never
save. A kept log that the program begins afresh at each start still passes for a save.

**Mended.** A second model tester found that a queue, which deletes its tasks and adds a line for each, could no longer save. A file is now not
missed while others of its kind are untouched. It also found three holes: a file that is opened empty, a rank beside another's save, and a
resume that starts from nothing when its file is gone. An empty file now counts as gone, no rank is excused, and a single renamed file is put
back. After an unpacking, or a rename of several files, such a resume still starts from nothing.

**Still open.** An independent model tester broke the rule that tells a queue's finished task from a saved file, in both directions. `restart.dat` renamed beside an unchanged `mesh.dat`
passes for a task, so the job went from step 400 to 0; the first form of this fix had caught that. Tasks called `task.00001` pass for saved files, so their queue cannot save.
Names cannot decide this. Looking first for the file's inode under another name in its own folder would mend the first case, and has not been tried. `tests/known/test_taken_files.py`.
