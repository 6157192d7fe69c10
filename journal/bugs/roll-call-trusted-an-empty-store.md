# After a restore, the last copy of a checkpoint was deleted when its store came up

**Found by.** An independent model tester of the operator's tools.

**How it showed.** One store had lost its disk with the controllers, and the other holder booted 15 s late. The job was written off, and the
late copy was deleted as an abandoned attempt.

**Cause.** The roll call did without one silent store, and took an empty store's answer for as good as any.

**Fix.** A store that has no [inventory](../papers.md) to show counts as lost, so the roll call then waits for the silent one.

**Test.** `test_with_one_store_emptied_and_one_away_nothing_is_given_up`.

**Cost.** In format 3 no store has an inventory, so the roll call waits for them all.

**Tried.** This did not catch [a store on an old image](roll-call-trusted-an-old-image.md).
