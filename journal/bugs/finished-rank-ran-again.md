# A finished rank of an independent job ran again

**Found** by a model's reading of the manual, which allowed it for up to a minute. The code allowed it for much longer: with another rank's server lost, every keeper waited at the gang's meeting, and never saw its own program finish.

**Cause.** Only a checkpoint recorded that a rank was done, and a checkpoint needs every rank.

**Fix.** A keeper that waits at a meeting looks at its program twice a second. The leader logs `RankFinished` at the first report, and each later `Start` says `done`. That keeper runs nothing, and takes its check to print `done`.

**Cost.** One log entry for each such rank, from format 6 on. If no checkpoint follows, the rank's files stay only on its old server. A rank whose own server is lost before it can report still runs again, which no protocol can prevent.

**Tests.** `test_a_finished_rank_is_not_run_again_though_no_checkpoint_says_so`, `test_it_says_so_though_another_ranks_server_is_lost` and `test_a_rank_that_the_log_knows_to_be_done_is_not_run_and_the_rest_are_still_saved`.
