# OpenADR: a change between two pages hid a part

**Found by.** A reader of the code, after [the same mistake](slurm-pages-skip-jobs.md) in the Slurm adapter.

**How it showed.** Against a stand-in with 2,000 parts: when one on the first page was forgotten, the first of the second page was never
read.

**Cause.** The adapter asked for each page at the count of what it had.

**Fix.** It uses the client's `PagedList`, whose pages overlap. That now holds no I/O, so the blocking and the asynchronous reader share it.

**Test.** `test_a_part_is_read_though_older_events_are_forgotten_between_two_pages`.

**Cost.** A tenth more is read, beyond 1,000 parts.
