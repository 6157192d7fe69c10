# Grants beside unsliced jobs cost nothing

**Found by.** A model tester, on real Slurm and real daemons.

**How it showed.** With a short `pause=never` job on half of every node, eight long jobs were granted. A limit of 12 kW was missed at 16.0.

**Cause.** A job counted as sharing only if its host could be sliced. The leader puts any other on empty servers, and there were none.

**Fix.** A job that needs busy nodes is asked for on those nodes by name, and is kept to them.

**Test.** `test_a_job_that_must_join_an_unsliced_one_is_asked_for_on_that_very_node`.

**Cost.** Those nodes count at their peak.
