# A dead state disk left a sliced job frozen, or running freely

**Found by.** An independent model tester of the servers.

**How it showed.** XFS shut down. Between slices the job stayed stopped for good, and in a slice it ran the whole window.

**Cause.** `Path.exists` raises on EIO, so both slicers died.

**Fix.** To a slicer any error means that the folder is lost, and it goes on slicing from memory. A thaw on the way out was rejected, since
it raises power with no lease. The job stays sliced until the disk is back.

**Test.** `tests/runner/test_bad_disks.py`.

**Cost.** None measured.

**Tried.** Not raising was not enough. On XFS that has shut down, the slicers' pipes still open, so each took its twin for its relief and
left the job running freely. Only the rerun on a real file system showed that.
