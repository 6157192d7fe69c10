# One ignored cap put a booking at risk

**Found by.** the random sequences of changes in `tests/control/test_gate.py`, seeds 6 and 1101

**How it showed.** A booking at the edge of its offer read 0.8 kW short on 40 servers, for a minute. It would not have been missed.

**Cause.** No change had used its room. One server ignored one cap command, and a failure is held against a server for 60 s, in case it is
stuck. The floor then had that server at full draw, and beside it the whole cover for failed caps, which had been kept for just this. The
seed passed on 0.3.0 only because other commands were ignored there.

**Fix.** The alarm sets the caps that are seen to fail against that cover, as it sets silent servers against the 5%. Admission, the gate and
parking still ask for the whole cover: on hardware that is worse than rated, one failure makes the next no less likely.

**Test.** Those two seeds.

**Cost.** None measured.

**Tried.** Forgetting the failure as soon as the cap no longer binds was rejected unbuilt: a stuck server would be capped, found out and
forgotten in a loop.
