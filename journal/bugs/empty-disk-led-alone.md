# An emptied controller led alone, from the log of one that was no member

**Found by.** An independent model tester of the operator's tools.

**How it showed.** After an override, a controller was started and never added. Later the founder lost its disk, copied that one's log, led
alone, and answered 404 for an accepted event.

**Cause.** The copied log named the founder as the only member, and one member needs no answers.

**Fix.** A member with an empty disk finishes its recovery only under a log that names two other members. That also closes the empty disk of
two members, where the other may have missed the addition of a third.

**Test.** `test_an_empty_disk_is_not_refilled_from_a_log_of_under_three_members`.

**Cost.** With exactly two members, a lost disk takes an override on the other.
