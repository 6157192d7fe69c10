# A member was removed with no line in the audit record

**Found by.** An independent model tester of the API.

**How it showed.** One `DELETE` removed a follower and left no line. One for a name that was never a member left a line.

**Cause.** The line was logged by whichever request found nothing left to do.

**Fix.** The request that starts a change logs it, just behind the change itself. An addition may yet be given up, so its line is `member
invited`.

A second tester found that removing a member that was still joining answered 200, and it joined all the same. A removal now calls that off.

**Test.** `test_one_request_that_removes_a_member_is_in_the_audit_record_and_a_slip_is_not`.

**Cost.** None measured.
