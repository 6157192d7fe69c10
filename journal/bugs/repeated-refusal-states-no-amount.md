# A repeated refusal stated 0 MW

**Found by.** An independent model tester of the clients.

**How it showed.** The second answer to one refused amendment had `feasible_mw` 0 where the first had 85 kW.

**Cause.** The log kept only the attempt's name.

**Fix.** The entry and the event keep the amount and the reason. Making a fresh offer was rejected, since it can contradict the refusal.

**Test.** `tests/control/requests/test_calls.py`, `test_a_repeated_refusal_of_an_amendment_states_the_same_amount`.

**Cost.** None measured.
