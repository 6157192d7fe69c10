# A controller that was started from a shell took only 997 connections

**Found by.** An independent model tester of the clients.

**How it showed.** It took no more, events included, though the manual promises 2,000.

**Cause.** Only the systemd units raised its soft limit on open files.

**Fix.** It raises the limit itself, as the store does.

**Test.** `test_a_controller_is_not_held_to_a_shells_limit_on_open_files`, in `tests/daemons/test_installed.py`.

**Cost.** None measured.
