# One test's request arrived in the next test

**Found by.** CI.

**How it showed.** `test_a_client_with_a_wrong_clock_counts_from_the_clusters` failed once: one of the calls that the fake controllers had
noted had an expiry by the local clock.

**Cause.** The tests of a module shared one fake cluster, which was only wiped between them. The test before gives up a change while copies
are under way, and one arrived after the wipe. The product was right. On a busy core, 2 of 150 such calls left a copy behind.

**Fix.** Each test has a cluster of its own, on ports of its own, in the API's, the client's, the commands' and the OpenADR commands' tests.
No assertion changed.

**Test.** The same tests.

**Cost.** Each of these tests starts three servers.

**Tried.** Waiting for the copies before the wipe was rejected: nothing can tell that a socket holds no more.
