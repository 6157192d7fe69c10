# Under a minute's limit, Slurm's hold ran out beside a live adapter

**Found by.** A model tester, on real daemons.

**How it showed.** With no quorum, Slurm started its whole backlog: 12 kW in a minute against 7.

**Cause.** That hold is only 180 s long, and was renewed only on the leader's answer.

**Fix.** The adapter renews it unasked. The stairs that end it with no adapter now fit the minute's limit too.

**Test.** `tests/adapters/slurm/test_minute_limit.py`.

**Cost.** A tight limit makes more stairs, each of them a reservation.
