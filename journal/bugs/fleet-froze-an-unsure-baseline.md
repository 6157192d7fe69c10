# A fleet counted drops from a frozen baseline

**Found by** a model tester, on a real fleet of two sites.

**How it showed.** Five of one site's 40 servers were cut off, and jobs then ended on the others. The fleet accepted a drop of 60 kW from 392 kW, when it drew 276 kW. Power did not move, and the verdict was `kept`.

**Cause.** The fleet had a rule of its own. While a site called its baseline unsure, the fleet kept the last sure figure, however old. The site itself would have refused the drop.

**Fix.** Each poll now carries the site's `BaselineDoubt`. The fleet takes every site's newest figure, adds up the doubts, and asks the code that a site asks. That also gives a fleet's answer, offer and status a range, which they never had.

Reading the code showed the same mistake for a site that is out of reach. It counts at its peak, so the others give the whole drop. But when it came back it took a share, which its ended jobs had already met.
Such a site now stays at its peak for that drop. This needs format 6.

**Tests.** `tests/fleet/test_baselines.py`. The simulator's check had been taught to ignore unsure reports, which is why no sweep saw this. It now holds the fleet to all of them.

**Cost.** A fleet refuses drops from its own baseline while more of it is unread than its sites' budgets together explain. To refuse whenever any one site would was rejected: a small site with three silent servers would stop a fleet of twenty.
