# Offers counted on parking jobs that could not save

**Found by.** An independent model tester of the stores.

**How it showed.** Three of six servers had full disks, as `job show` said. The offer was unchanged, and the event was missed.

**Cause.** Whether a job could be parked came from its description alone.

**Fix.** Two failures running, or one timeout, are logged. Such a job comes last in the order of parking and backs no promise, but is still
tried if one needs it. It is due a checkpoint until one works.

**Test.** `test_jobs_whose_saves_fail_back_no_offer_until_they_save_again` in `tests/control/jobs/test_troubled_saves.py`.

**Cost.** Such a job adds nothing to offers for minutes, and is asked to save up to once a minute. [A full disk](offers-counted-a-full-disk.md) is
known sooner.

**Tried.** Not built: making the job unparkable. One passing failure would then sink an event that another try would have kept.
