# A crashed save's files were acknowledged with the next

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** A worker was killed in `save`, and its launcher started it again. The order still stood, so the new worker saved beside half a file. The
mixture replaced the good checkpoint, and the job failed for good.

**Cause.** Nothing recorded that an attempt had begun, and its folder was made with `exist_ok`.

**Fix.** The folder is that record. No attempt can begin without every process, so a folder that a process finds at its first meeting is a predecessor's. It
fails that attempt at once, and the leader orders a new one under a new number. A rank that has seen a number never makes that attempt again, whichever rank
proposes it. The same reading showed a second way to tear a save: a state folder that is emptied while `save` runs, where the program makes its folders again.
The save now fails unless the process's seat file is still the one that it has open.

**Test.** `test_a_worker_that_dies_in_save_leaves_nothing_in_a_checkpoint` and `test_a_save_during_which_the_state_folder_was_emptied_fails_and_the_next_works`
in `tests/runner/test_whole_saves.py`. `tests/runner/test_cluster.py` does the first with PyTorch under `torchrun --max-restarts`, and
`tests/runner/test_faults_in_saves.py` draws the moment.

**Cost.** The checkpoint comes one retry, 3 s, later. The fix is in `wattlease.job`, so a job's own copy of that must be upgraded.

**Weighed and dropped.** To empty the folder and save again under the same number. A dead worker's children may still write there, and another rank may already
have handed over its shard.
