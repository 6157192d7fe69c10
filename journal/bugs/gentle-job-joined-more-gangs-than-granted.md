# A small job joined more gangs than its grant allowed for

**Found by.** A model tester, on real daemons.

**How it showed.** A job of four nodes joined four gangs: 80 kW against 71.6.

**Cause.** The worst case took the hosts of the largest units. Each shared server is a host, so all four came from one unit.

**Fix.** It takes one host from each unit first, over all the grants that stand.

**Test.** `test_starts_that_share_are_taken_to_join_as_many_gangs_as_they_can`.

**Cost.** A wide job that must share is refused more often.
