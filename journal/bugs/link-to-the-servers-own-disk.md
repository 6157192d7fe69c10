# A link to files on the server's own disk was acknowledged

**Found by.** Reading, after the fix for shared memory.

**How it showed.** A checkpoint held only a link to state in /tmp, so a move would have lost all of the job's work.

**Cause.** Every full path outside the rank's folder and shared memory was taken for shared storage.

**Fix.** A link is refused by name if it leads to a local kind of file system, and there to a file of the job's account that has changed
since the rank began. A site whose hosts are loopback addresses is one machine, and is exempt.

**Test.** `tests/runner/test_links.py`.

**Cost.** A job that links to a cache or a log of its own on a local disk takes no checkpoint until that link is left out, and nor does one
on a file server that sees the shared folder as local. A writable local folder that is linked is walked at each save.

**Tried.** Not built: checking links where the job is restored. By then the old server has deleted the working folder, and the checkpoint
before is gone.

**Mended.** A second tester broke the first fix. One `__pycache__` behind a link to code refused every checkpoint. Those, and empty files,
no longer count.
