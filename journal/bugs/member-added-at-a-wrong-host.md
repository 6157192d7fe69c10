# `member add` took an address at which nobody listened

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** The member looked healthy. Once it led, no store could reach it, and no checkpoint was taken.

**Cause.** It copied the log over the links that it had dialled itself. Only the port was compared with its own word.

**Fix.** The leader sends a joining member nothing until it has answered at the given address, so it cannot be promoted. Adding it again
with another address corrects the slip at once.

**Test.** `test_a_new_member_counts_only_once_it_answers_at_the_address_given`.

**Cost.** None measured.

**Tried.** Comparing hosts as text would refuse a name for an address.
