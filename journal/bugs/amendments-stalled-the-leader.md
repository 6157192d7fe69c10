# Some hundreds of amendments stalled the leader

**Found by.** a model tester, on real daemons

**How it showed.** The 500th new target in one window took nearly 1 s, and elections began at the 330th.

**Cause.** Each amendment made a limit for every part of the window, past ones included, and read all the terms again for each.

**Fix.** `AmendedSpans` reads the terms once, and leaves out the parts that were over at the last amendment. That alone left the 990th at 0.9 s of CPU if all the targets were still to come, so at most 100 may be. With 989 past ones, an amendment takes 0.13 s on three simulated controllers together.

**Test.** The two tests of targets in `tests/control/requests/test_bounded_work.py`.

**Cost.** The 101st deeper target that has yet to apply gets `over_limit`.
