# After a 429 the client asked the same controller again

**Found by.** An independent model tester of the clients.

**How it showed.** With one controller at its limit of connections, `wattlease status` failed in one run of two, though two others were
free.

**Cause.** A 429 rested every controller for the same time, and the first in rank was then the same one.

**Fix.** All still rest, so that the limit is not defeated, but the one that refused rests twice as long.

**Test.** `test_a_controller_that_is_crowded_is_not_the_only_one_asked`, in `tests/client/test_client.py`. The run with 2,000 connections
was not repeated.

**Cost.** A client that is over a token's rate goes to the other controllers sooner, at the same pace.
