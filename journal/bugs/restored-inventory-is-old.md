# A restored leader promised on an outdated inventory

- **Found by:** a model tester, on real daemons.
- **How it showed:** A limit of 33 kW read `kept` at 46 kW, with three servers named as missing. In another run, the newest site file was refused because a busy server had changed halls.
- **Cause:** Only the start of old jobs waited for the inventory. And `site apply` took the site's true state for a change.
- **Fix:** While the inventory lacks servers, or the stores have a later one with other figures, nothing is promised and no second proves a promise kept. A file that matches the stores' inventory needs no drained servers, and does not pass the gate. `control` no longer counts as confirming the inventory.
- **Test:** `tests/control/jobs/test_restored_promises.py`: the first two.
- **Cost:** After such a restore, offers and old jobs wait for `site apply`. Until then a booking sheds the missing servers' safe caps from the others, as far as it can, and reads `unknown`.
