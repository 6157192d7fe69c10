# A repair that fell to a hung store was never given to another

**Found by.** An independent model tester of the stores.

**How it showed.** A shard had one copy 150 s after its store was lost, with three sound stores idle.

**Cause.** The order was repeated for as long as its target answered audits.

**Fix.** A fetch goes to another store after 10 s if its target has stalled, and otherwise after a time that grows with its size. With no
other store it returns to the same one, which carries on.

**Test.** `test_a_repair_whose_store_hangs_goes_to_another` in `tests/control/copies/test_faults.py`.

**Cost.** A slow repair may leave a third copy until the job's next checkpoint.
