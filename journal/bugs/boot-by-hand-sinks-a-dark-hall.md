# A server that was turned on by hand sank an event

**Found by.** An independent model tester's check of a record of clients' requests, on real daemons

**How it showed.** A hall was all off. One server was turned on, and 0.3 s later a limit at the offered floor, 94 W, was accepted. True power was 1,195 W for 3 s, and the verdict was `missed`.

**Cause.** By reading: switches are read every 2 s, and the floor of a dark hall has no cover for a boot.

**Fix.** None yet. It is a known issue.

**Test.** `tests/known/test_boot_by_hand.py`, which is expected to fail, and passes with the boot left out.
