# A rank whose first save failed passed for a worker

**Found** by a model's reading of the manual. In a gang of unmodified programs, rank 1 raised before it wrote a byte. Its check printed `none`, the save was acknowledged, and that rank was resumed from nothing beside a rank 0 that was far ahead.

**Cause.** An exit with an error was believed, because a healthy worker whose connection is reset ends in the same way.

**Fix.** An error never shows that a rank has no state. The gang starts over and is never told again, so a healthy one still finishes. `WATTLEASE_SAVING_RANKS` is the owner's word, which settles it either way, and behind a wrapper too.
It is a variable because an older keeper ignores one, where it would take a new word from the check for a fault.

| not taken | why |
| --- | --- |
| Believe a rank that ends only after another has saved | A rank that is merely slower to fail ends then too |
| Believe the same exit code as the savers' | When one rank raises before a barrier, the savers exit with 1 as well. Other shared codes, such as 85, are believed |
| Fail and try again | A healthy gang would fail three times, and so for good |

**Cost.** A gang whose workers exit with an error, as all of `torchrun`'s do, loses its first minute and is not moved or parked until its owner sets the variable. That is an upgrade step. A model tester found that the cause which names the variable was gone from `job show` within seconds, so its line on the rehearsal now names it too.
With no variable, a wrapper that turns the error into 0 still hides it.

**Test.** `test_nor_if_it_ends_with_an_error_before_it_has_written_anything` and its neighbours, in `tests/runner/test_whole_dumps.py`.
