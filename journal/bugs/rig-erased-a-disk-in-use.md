# The rig failed as it erased a disk that was in use

**Found** by a whole CI run, once, in `test_real_programs_keep_their_slices_while_their_agents_are_hit`. `rmtree` raised "Directory not empty: 'jobs'".

**Cause.** A wipe kills only the agent. The rank's other processes and the guard live on, and one of them made a file again while the folder was being erased.

**Fix.** The rig leaves what was made meanwhile, which would have been made a moment later anyway. It still raises any other error. The test's checks are unchanged.
