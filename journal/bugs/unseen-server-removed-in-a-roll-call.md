# `site apply` removed a server that the roll call had not seen

**Found by.** An independent model tester of the operator's tools.

**How it showed.** The roll call ended, and the server's job was started again beside its instance.

**Cause.** Removal was refused only for a server that was known to be busy, and one that was never heard reads 0 W.

**Fix.** A server that is not accounted for cannot be removed while the roll call lasts.

**Test.** `test_a_server_that_is_not_accounted_for_cannot_be_removed`.

**Cost.** None measured.
