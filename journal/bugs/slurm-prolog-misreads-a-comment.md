# The prolog's script read only the first line of `AdminComment`, and ran a site's prolog at each limit

**Found by.** A model's reading of the script. The first was then shown on real Slurm 22.05.

**How it showed.** A job whose `AdminComment` had a newline was lent nothing with every adapter dead, and its start did not get the adapter's word.
A site that called its own prolog at the top of ours, as the manual said, would have had it run at every trigger, with no job in its environment.

**Cause.** The script picked the job's row with `grep`, and passed it through `echo`, which also reads backslashes. One file serves as both the prolog and the trigger.

**Fix.** One function reads a row up to an end mark, as bytes. A site names its prolog in `SITE_PROLOG`, which is run only at a start.

**Test.** `test_the_prologs_script_lends_whatever_a_jobs_admin_comment_holds` and `test_a_sites_own_prolog_runs_at_a_jobs_start_and_never_at_its_limit`, on real Slurm.

**Cost.** None.
