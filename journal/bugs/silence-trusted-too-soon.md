# Two decisions took a server's silence for more than it was

**Found by** model testers' reading. Both were then shown in virtual time only.

| what happened | cause | fix | cost |
| --- | --- | --- | --- |
| A new leader accepted `declare-dead` for a server that it had merely yet to hear, so its job could run twice | It serves requests once 94% have answered | It answers `unavailable` until a server could be called silent, and clients ask again | A few seconds after an election |
| A `faulty` server that was rebooting did not hold the format back, and so could come back unable to read it | Every kind of withdrawal counted as the operator's | Only drained and dead servers are left out | The upgrade waits for it |

**Tests.** `test_a_new_leader_gives_a_server_time_*` and `test_only_an_operators_word_*` in `tests/control/test_on_call.py`.
