# Inventory rows above the header vanished

**Found by.** An independent model tester of the clients.

**How it showed.** A sheet that was sorted with its header gave 120 of 4,920 servers, with no word.

**Cause.** All above the header was taken for a title.

**Fix.** A row there that names a server type is read as a server, with the usual errors.

**Test.** `tests/config/test_sitefile.py`, `test_servers_that_were_sorted_above_the_header_are_read`.

**Cost.** None measured.
