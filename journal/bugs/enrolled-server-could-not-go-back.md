# A server that had enrolled during a trial could not go back

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** 0.2.0's agent stopped at an unknown key in the file that `enrol` had written, and 0.2.0's `enrol` could not read its
answer.

**Cause.** Site files and the answer to an enrolment pass no codec, and had every key.

**Fix.** Both leave out the keys that format 2 lacks, unless they are set.

**Test.** `test_a_site_file_has_a_later_key_only_if_it_is_set`.

**Cost.** None measured.
