# A store on an old image, beside a silent one, lost a checkpoint in a restore

**Found by.** Reading the roll call, after the fix for an empty store.

**How it showed.** One holder of the newest checkpoint came back on an old disk, and the other came up late. The job went on from the
backup's checkpoint, and the late copy was deleted.

**Cause.** The roll call did without one silent store, and an old disk looks like a good one.

**Fix.** Every store is a [witness](../papers.md#witnesses). If one knows of a checkpoint that is not found, the roll call waits for the
silent store.

**Test.** `test_with_one_store_on_an_old_disk_and_one_away_nothing_is_given_up` in `tests/control/jobs/test_witnesses.py`.

**Tried.** Waiting was not enough. With the late store back, the newest had one copy and the old image gave the older one two, so the newest
was taken for an upload cut short. A witness's word now rules that out too.

**Cost.** A site with only two stores has no third to ask, so its roll call waits for both. Each store rewrites one small file, at most once
a second.
