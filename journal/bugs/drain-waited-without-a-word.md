# `job show` did not say why a drain waited

**Found** by a model's reading of [the fix for drains](drains-emptied-a-reserve.md). A job that a reserve could not spare stayed on its drained server, and read as running freely.

**Fix.** The leader keeps the reason from its last look at each such job: a reserve, the stores, or free servers. It costs nothing, and changes no decision.

**Test.** `test_a_job_that_a_reserve_keeps_on_a_drained_server_says_so`.
