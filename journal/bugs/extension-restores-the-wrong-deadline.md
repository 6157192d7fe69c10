# After an extension, a deeper target showed the first deadline

**Found by.** An independent model tester of the clients.

**How it showed.** An event was made deeper within 60 s, and then longer. The proof, the page and `event show` said "within 10 s".

**Cause.** All three read `within_s` from the last terms, and an extension gives none.

**Fix.** Terms that leave the target as it was show the `within_s` of those before them. The log is unchanged.

**Test.** `test_that_deadline_is_still_stated_after_an_extension` in `tests/web/test_proof.py`.

**Cost.** None measured.
