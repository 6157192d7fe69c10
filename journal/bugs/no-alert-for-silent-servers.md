# No alert fired while servers were cut off

**Found by.** An independent model tester of the clients.

**How it showed.** 8 of 24 servers were silent for 45 s, and the alert came only once they were back.

**Cause.** Lapses are counted by the agents, which cannot report while cut off.

**Fix.** `WattleaseServersSilent` reads the leader's own count.

**Test.** `tests/api/test_alerts.py`, `test_servers_that_are_cut_off_raise_an_alert_before_they_are_back`.

**Cost.** None measured.
