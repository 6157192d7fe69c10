# A job that records its folder's path was moved without a fixed one

**Found by.** A model's reading of the manual's stated limits.

**How it showed.** Under an agent that may not make mounts, a moved Lightning job saved under another name. Each order to save then sent it back to the move.

**Cause.** The fixed path needs a bind mount, and the job was told and moved without one.

**Fix.** Where the path is not fixed, the keeper searches each copy, and the files that it is restored with, for a working folder's path. If it finds one, the job is never told, moved or parked again.

**Test.** `tests/runner/test_work_path.py`, with a small program that records its path. Lightning itself was not run without mounts.

**Cost.** On such a server each checkpoint is read once more. Such a job is saved only by its own dumps, and after a crash perhaps not at all. A path in a compressed file is not found, nor is
one that a crash brings to a server which does make mounts.

**Weighed and dropped.** To move no unmodified program at all without the mount. Most never record the path, and a site on one machine, without root, could then park none.
