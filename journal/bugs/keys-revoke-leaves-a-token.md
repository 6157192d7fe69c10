# `keys revoke` left a token working

**Found by.** An independent model tester of the clients.

**How it showed.** The name had been renewed through the API. The command exited 0, and the token went on submitting events.

**Cause.** It revoked the folder's old hash of that name.

**Fix.** The file also records the name and the time, and a controller revokes each token of that name that is older. The line goes in the
list of hashes, since 0.3.0 refuses a file with a new key.

**Test.** `tests/security/test_tokens_file.py`.

**Cost.** None measured.
