# A link to the job's own read-only file passed as a checkpoint

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** `save` linked to a file that it had written on the server's disk and made read-only. After a drain the job could not load, and failed for
good.

**Cause.** Whatever the job could not write was taken for somebody else's data set.

**Fix.** Only a file's owner and its time of change decide. A read-only folder is searched too, and so is a link that the job has made on a local disk on the
way to the target.

**Test.** `test_a_link_to_files_that_it_has_made_read_only_is_refused` and the next in `tests/runner/test_links.py`.

**Cost.** A link to a read-only data set on a local disk now has its folders listed at each save. Files are looked at only in folders that the job owns or may
write.
