# A restore could lower a job's fencing token

**Found by.** An independent model tester of the operator's tools.

**How it showed.** After two overrides, an older backup was restored. A job that had had token 33,091,440 started with 32,091,452.

**Cause.** Each new history adds a million, so tokens outran the calendar on which the older backup relied.

**Fix.** The [inventory's paper](../papers.md) carries a ceiling on tokens. The roll call raises the last token to it, before any old job
starts.

**Test.** `test_a_jobs_token_rises_though_the_backup_is_from_before_two_overrides`.

**Cost.** The paper is sent again every 10,000 starts.
