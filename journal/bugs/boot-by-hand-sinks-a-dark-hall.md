# A server that was turned on by hand sank an event

**Found by.** An independent model tester's check of a record of clients' requests, on real daemons

**How it showed.** A hall was all off. One server was turned on, and 0.3 s later a limit at the offered floor, 94 W, was accepted. True power was 1,195 W for 3 s, and the verdict was `missed`.

**Cause.** By reading: switches are read every 2 s, and the floor of a dark hall has no cover for a boot.

**Fix.** Floors and running jobs leave room for one boot: see [only-measured-counts](../only-measured-counts.md).

**Test.** `tests/control/power/test_boot_by_hand.py`.
