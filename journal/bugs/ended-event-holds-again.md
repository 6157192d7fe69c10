# An event read `ended`, and then `holding`

**Found by.** an independent tester, once, just after every disk had stalled

**How it showed.** At the end of its window an event read `ended`, and status had it `holding` 20 ms later.

**Cause.** Status is reused for 0.1 s unless the log changes an event, and a window ends by the clock alone. Reading for the same mistake found another: an event read `ended` while a longer hold was being committed.

**Fix.** [Status is made again](status-behind-an-event.md) when a window opens or ends. A window whose extension is being logged reads `holding`.

**Test.** The first two in `tests/control/power/test_window_ends.py`.

**Cost.** None measured.
