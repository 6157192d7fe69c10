# Four tests of late copies never changed the site

**Found by.** A model that was writing an expected failure with the same set-up.

**How it showed.** It did not. Four stories turn a request away, change the site so that it would now be accepted, and send a late copy. They
would have passed with no protection against that copy.

**Cause.** The set-up gave the relays addresses after the first leader had logged the inventory. Each change then moved every relay too, and was
refused. A refusal is an answer and no error, so the set-up went on.

**Fix.** The addresses come before the first leader, and a step of the set-up that is not applied raises. One story now adds a relay in place of a server,
which the simulated plant lacks. All four pass, so the product was right.

**Test.** `tests/control/requests/test_calls.py`.

**Cost.** None.
