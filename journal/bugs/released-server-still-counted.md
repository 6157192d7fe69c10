# Offers counted on the cap of a released server

- **Found by:** a model's reading of the manual.
- **How it showed:** `wattlease release` succeeded beside a live cluster, which took the server for a silent one that had capped itself.
- **Cause:** Only the manual asked that the server be removed first.
- **Fix:** The command sends its relays a report that changes nothing. If one answers, and the server is not in shadow, it refuses. To tell the leader instead would have needed a second kind of agent, and would fail in the same case: a cluster that is down, and comes back later.
- **Test:** `tests/daemons/test_shadow.py`: `test_a_server_is_not_released_while_a_live_cluster_counts_on_its_cap`.
- **Cost:** With no cluster, a release takes 2 s more.
