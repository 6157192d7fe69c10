# A store that had just stopped read as up, with no single copies

**Found by.** An independent model tester of recovery.

**How it showed.** A script replaced three disks by the manual. Each wait passed at once, and two of six shards were lost.

**Cause.** Only 2 s of silence made a store count as down, though its connection had closed. The count of single copies also lagged `up` by
a round.

**Fix.** A closed connection marks the store as down, and voids the questions on their way. Copies stop counting after 1.5 s of silence,
before the store shows as silent.

**Test.** `test_a_store_whose_connection_closes_stops_counting_at_once` and `test_a_store_never_shows_as_silent_while_its_copies_count` in
`tests/control/copies/test_faults.py`.

**Cost.** Status counts single copies for a moment whenever a store dials again.
