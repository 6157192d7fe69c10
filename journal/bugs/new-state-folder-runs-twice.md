# An agent on a folder at another path ran its job twice

**Found by.** an independent model tester of jobs

**How it showed.** Two instances took steps on one server, and the first outlived `job cancel`.

**Cause.** The mark on a rank's processes came from the folder's real path.

**Fix.** The soft limit now names the cluster and the server. The hard one is as before, so either release finds the other's ranks. A rank's
old folder is linked to, if it is still there.

**Test.** `test_a_rank_is_found_and_served_from_a_folder_at_another_path` in `tests/runner/test_untrusted_disks.py`.

**Cost.** None measured.
