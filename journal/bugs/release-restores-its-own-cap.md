# `release` put back wattlease's own cap

**Found by.** An independent model tester of the servers.

**How it showed.** After the state folder was emptied, it exited 0 and left 930 W.

**Cause.** The cap outlasts a reinstall, and was recorded as the limit from before.

**Fix.** A found limit that is no higher than the safe cap is taken for ours, and `peak_w` is set. An event's cap that outlasts a reinstall
cannot be told from an operator's.

**Test.** `tests/devices/test_release.py`, `test_a_cap_that_outlasted_a_reinstall_is_not_put_back`.

**Cost.** None measured.
