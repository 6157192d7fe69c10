# A job that joined a gang across halls was granted as if it freed one hall's part

**Found by.** an independent model tester of the connectors

**How it showed.** The booking was accepted and missed.

**Cause.** The gate took the pausing of one registered part away, and the adapter then takes that of all.

**Fix.** The gate ties the parts too, and picks the largest whole job as the worst host.

**Test.** `test_a_start_that_joins_one_part_of_a_job_leaves_only_caps_for_all_its_parts`.

**Cost.** None measured.
