# After a restore, `site apply` gave running servers other relays

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** A server with keys for two relays was given two others. It stayed silent, and the roll call never ended.

**Cause.** `site apply` took known pairs only from the log, so a server that the restored log lacked counted as new.

**Fix.** A server without a usable pair in the log gets the one in `site.relays.json`.

**Test.** `test_servers_that_the_log_lacks_get_back_the_relays_that_were_noted`.

**Cost.** None measured.
