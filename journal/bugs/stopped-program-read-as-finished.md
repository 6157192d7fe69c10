# A program that stopped without writing was `done`

**Found by.** reading the code, and then an independent model tester

**How it showed.** A program that saves by itself at each step exits 0 when told. So does one whose `--file` is mistyped. Both were `done`
with work left.

**Cause.** Exit 0 with nothing written always meant finished.

**Fix.** It has stopped if it ends within 1 s, or was told as it started, unless it is known to write whenever it is told. See
`journal/told-programs.md`.

**Test.** `TestAnExitWithNothingWritten` in `tests/runner/test_habits.py`.

**Cost.** A program that finishes within 1 s of its first order is run again.

**Tried.** An earlier attempt resumed whenever kept files existed, and ran finished programs again.
