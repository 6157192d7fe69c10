# The Slurm adapter's listing could skip a job

**Found by.** A model's reading of the adapter.

**How it showed.** In a test with pages of two, a job that ended between pages hid another. On a real site that takes over 1,000 jobs.

**Cause.** Pages were asked for by offset, and a job that leaves moves the later ones forward.

**Fix.** Pages overlap by one job, and the reader steps back until a page begins with one that it has seen.

**Test.** `test_a_job_that_ends_between_two_pages_hides_no_other`.

**Cost.** None measured.
