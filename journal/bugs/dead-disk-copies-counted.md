# Copies on a disk that had gone still counted

**Found by.** An independent model tester of the stores.

**How it showed.** A store's file system was unmounted under it. 100 s later status showed no single copies, so the manual allowed the other
disk to be replaced, and the checkpoint was lost.

**Cause.** Audits were answered from memory. Only the scrub, ten minutes later, read the disk.

**Fix.** A thread reads the label past the page cache every second, checks that the folder is the one that was locked, and lists the
buckets. A store that fails this stops answering, so the rules for a silent store do the rest. A file that is not listed is reported as
missing.

**Test.** `test_a_store_whose_folder_has_gone_is_silent_until_it_is_back` and `test_a_deleted_copy_is_missed_without_waiting_for_the_scrub`
in `tests/shards/test_disk_faults.py`.

**Cost.** One small read and a listing every second. A copy can count for a second after it has gone, and for 30 s on a disk that hangs.

**Tried.** Not built: a `stat` of each copy in an audit. It runs under the store's lock, so a cold disk would make the store fall silent,
and audits are 15 minutes apart.
