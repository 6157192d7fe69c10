# A drain did not move a gang unless as many servers again were free

**Found by.** an independent model tester of jobs

**How it showed.** A gang of three on a site of five stayed on its drained server.

**Cause.** The servers that the gang itself gives up were not counted.

**Fix.** Its undrained servers count, for a move inside its hall.

**Test.** `test_a_gang_leaves_a_drained_server_for_the_only_spare_one` in `tests/control/jobs/test_troubled_saves.py`.

**Cost.** None measured.
