# A gang that started on two releases stopped at its first checkpoint

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** An `exit` gang was placed on one agent of 0.2.0 and one of 0.3.0. At its first checkpoint both ranks saved and exited,
neither was resumed, and the job read `running` for ever.

**Cause.** Keepers meet in rounds that carry no name. 0.3.0 had added a round before the signal, so each keeper read the other's answers as
those of another question.

**Fix.** The agent writes the format in use into the `Start` that it hands to the keeper. Each keeper adds its format to the first round of
every turn, and all follow the protocol of the oldest. In format 2 the two tests share one round, as in 0.2.0.

**Test.** `test_a_gang_on_two_releases_checkpoints_and_goes_on` in `tests/formats/test_upgrades.py`.

**Cost.** Two protocols stay in the keeper for as long as format 2 is written.

**Tried.** Going by each rank's own format fails if the format rises between two ranks' starts. A keeper cannot tell 0.2.0's rounds from
0.3.0's, so a site that is half on each must finish that upgrade before this one.
