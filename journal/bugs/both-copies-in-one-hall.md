# Both copies were in one hall, though the other had room

**Found by.** An independent model tester of jobs.

**How it showed.** With one of four stores nearly full, about one checkpoint in four.

**Cause.** The agent replaced a store that refused by the next in its list, and no one order suits both refusals.

**Fix.** The leader lists a stand-in for each of its two choices, and the agent prefers a store outside the other copy's hall.

**Test.** `test_either_of_the_first_choices_has_a_stand_in_in_its_own_hall` in `tests/control/copies/test_faults.py`, and
`test_an_agent_keeps_the_copies_apart` in `tests/shards/test_disk_faults.py`.

**Cost.** None measured.
