# A store that trickled held a save or a restore

**Found by.** Reading the code, after a tester of the stores named it as a lead.

**How it showed.** Only in a test of the transfers: 26 KB/s was enough never to time out.

**Cause.** The only limit was 10 s for each frame.

**Fix.** The agent leaves a store that falls 15 s behind 1 MB/s, and comes back to it with no limit if no other serves.

**Test.** `test_a_store_that_trickles_takes_a_shard_only_if_no_other_will` and the test after it, in `tests/shards/test_disk_faults.py`.

**Cost.** A server whose own link is that slow begins a transfer up to three times.
