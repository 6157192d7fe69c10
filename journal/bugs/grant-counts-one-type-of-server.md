# Granted starts counted only on one type of server

**Found by.** an independent model tester of the connectors

**How it showed.** Five tasks were granted where a limit bore two, in a partition with one server of a hungrier type.

**Cause.** The worst case put a start on free servers of the type that it named, and dropped the rest.

**Fix.** The rest spill onto free servers of other types.

**Test.** `test_a_start_that_outgrows_its_type_of_server_counts_on_the_others`.

**Cost.** None measured.
