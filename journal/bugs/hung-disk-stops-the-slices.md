# While a look at the state folder hung, slices stood still

**Found by.** The work on [pauses on a bad disk](no-pause-on-a-bad-disk.md), which left it open.

**How it showed.** With `stat` hanging, as on a lost NFS server, both slicers stopped where they were. The job stayed stopped past its
longest stall, or ran freely with no lease.

**Cause.** A slicer looks at the folder before each edge.

**Fix.** A second thread makes the edges once a turn has taken 0.25 s. It goes by the spare marker in memory, or by what the folder last
said. With a healthy disk the slicer looks and acts as before.

**Test.** `tests/runner/test_hung_slicer.py`, with a `stat` that is made to hang. It has not met a real NFS mount.

**Cost.** Four more wake-ups a second in each slicer. The first edge after the hang can be 0.5 s late.

**Tried.** Rejected on paper: moving every look to a thread. That puts two hand-overs before each edge on healthy servers, whose cores are
all busy.
