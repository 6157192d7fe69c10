# One flipped bit in the log's schema stopped a controller at every start

**Found by.** An independent model tester of the operator's tools.

**How it showed.** Every write failed, and the file was never set aside.

**Cause.** SQLite's integrity check does not read a trigger's text.

**Fix.** Reading a log compares its schema with a new one's, and any difference is damage.

**Test.** `test_a_flipped_bit_in_the_trigger_is_damage`.

**Cost.** None measured.
