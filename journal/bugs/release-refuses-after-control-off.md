# `release` refused what `control off` advised

- **Found by:** a model tester of the first fix, on real daemons.
- **How it showed:** Each command named the other, and the server stayed capped.
- **Cause:** `release` took the mode from the server's last lease, which a silent server never got.
- **Fix:** A relay's challenge says that a server is in shadow.
- **Test:** `tests/daemons/test_shadow.py`: the last line of `test_a_server_is_not_released_while_a_live_cluster_counts_on_its_cap`.
- **Cost:** None.
