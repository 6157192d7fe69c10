# Offers overstated what freezes give

**Found by.** the journal, and reproduced by an independent model tester

**How it showed.** An unmeasured frozen kind was offered as rated (3.2 times the target), and one sample of the smallest job stood for a
gang that drew 4 kW a server while frozen.

**Cause.** Frozen kinds were exempt from the rule for sliced ones.

**Fix.** A frozen kind gives nothing until four jobs have been measured. Every first sample holds the largest job, and the rest are drawn by
power. While format 2 is in use nothing can be logged, so the rating stands.

**Test.** `test_freezes_are_held_back_until_they_are_measured` and `test_the_largest_job_of_a_kind_is_in_its_first_sample`.

**Cost.** Four to eleven jobs of a new frozen kind are frozen for about 4 s, where one was. A sample can still miss a rare program among
small jobs.

**Tried.** The real case still failed once on busy cores, with four samples and none that showed the gang. A gang whose reading fails is now tried again, and
the sample waits for any job that is much larger than those tried.
With the freeze counted as nothing, a reading from before the probe stood through it as a trim, and a site meter's overhead fell
by a quarter. A stop now always ends a reading, and estimates take an unmeasured freeze to work.
