# A checkpoint changed with a working file to which it was hard-linked

**Found by.** An independent model tester of the stores, by reading.

**How it showed.** A `save` linked the program's state file into the checkpoint's folder. The program went on, and wrote that file again.
The upload then took the later or torn content, and so did a restarted worker.

**Cause.** The agent takes the folder out of the job's reach by renaming it, which does nothing to a file's other names.

**Fix.** Before the gang goes on, each file that has more names than the folder holds is replaced by a copy, with its holes, mode, times and
inner links.

**Test.** `tests/runner/test_restarted_workers.py` and `tests/runner/test_links.py`.

**Cost.** A program that links files which it never changes pays for one local copy of them at each save, in time and room. A job with the
library of 0.3.0 is as it was.

**Tried.** Not built: refusing a file that has changed since the save. A program that always rewrites its file could then never checkpoint.

**Mended.** A second model tester found saves that now failed, on a tight disk and in a read-only folder, and one that read 256 GiB of holes.
The copy is made beside the folder and skips holes. A file that has no room or cannot be copied stays linked, so there the bug remains.
