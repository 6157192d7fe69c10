# Offers counted on parking a job whose disk was already full

**Found by.** Reading, after the fix for failing saves.

**How it showed.** With three of six disks full and no save due, the offer did not change.

**Cause.** The leader learned of a full disk only from a failed save.

**Fix.** Each report says so while the disk is full, or has less room than the rank's declared share. The leader logs that the job's saves
fail, as it does after two tries.

**Test.** `test_a_job_on_a_full_disk_backs_no_offer_before_it_has_tried_to_save` in `tests/control/jobs/test_troubled_saves.py`, and
`tests/runner/test_room.py`.

**Cost.** One `statvfs` for each report. A job that declares more than the disk has free is asked for one early checkpoint, and is believed
to need less once that works. With the default size, only a disk that is quite full is seen.
