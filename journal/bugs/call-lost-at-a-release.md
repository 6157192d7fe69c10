# A call just before a release was answered, and lost

**Found by** a model tester, on real daemons, with no fault, in 3 of 15 tries. The call got 200, the firing was released 0.2 s later, and the site ramped back.

**Cause.** A call that lowers nobody reached the leader only with the relay's next digest. The arming for the next firing came first, and the relay forgot the old firing with its unlogged calls, if that was over 10 s old.

**Fix.** A relay keeps a firing until each of its calls is settled, and tells the leader of such a call at once.

**A second case** showed in the new test. One relay took the call, and the other was armed for the next firing already. It fired and was logged, but was answered `unavailable`. A call is now answered as soon as the log has it.
A wrong guess was that no relay had taken it. If that happens, the answer is `unavailable` after 1.5 s, and the client must call again.

**Cost.** One early digest for each such call.

**Test.** `tests/control/events/test_calls_at_a_release.py`.
