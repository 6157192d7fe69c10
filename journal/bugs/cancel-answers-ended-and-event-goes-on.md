# A cancel was told `ended`, and the event went on

**Found by.** an independent tester, by reading

**How it showed.** A deeper and longer amendment waited for servers past the window's old end. A cancel then did nothing and answered `ended`, and the amendment was accepted after it.

**Cause.** An amendment was held against the end of the window only when it arrived.

**Fix.** One that is not in the log by the old end is refused.

**Test.** The last in `tests/control/power/test_window_ends.py`.

**Cost.** A deeper amendment that is sent in a window's last moments can be refused.
