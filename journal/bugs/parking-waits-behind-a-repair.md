# Promised parking could wait behind a long repair

**Found by** a model's reading of [the journal](../store-repairs.md). No run has missed an event by it since that entry.

**Cause.** Repairs gave way only once parking had begun, and a fetch cannot be called back.

**Fix.** No fetch begins that would outlast the latest start of promised parking. One of over 5 s that is under way counts in the agenda as time for which the storage is busy.

**Cost.** A very large shard may keep a single copy until the parking is over.

**Test.** `test_no_repair_begins_that_promised_parking_would_have_to_wait_for`, in `tests/control/copies/test_manager.py`. It covers the repairs' side alone.
