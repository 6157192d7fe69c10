# `--at ...T17.30` booked 17:00

**Found by.** An independent model tester of the clients.

**How it showed.** Exit 0, and a window half an hour early.

**Cause.** `datetime.fromisoformat` reads a dot or comma anywhere as a fraction of a second.

**Fix.** One that does not follow the seconds is refused, with an example.

**Test.** `tests/cli/test_times.py`.

**Cost.** None measured.
