# An OpenADR message could be replayed after a restart

**Found by.** a model's reading of the manual

**How it showed.** For 5 minutes after the adapter's start, only TLS stopped a replay.

**Cause.** The nonces that it had seen were only in memory.

**Fix.** It refuses a message that was signed over 2 s before its start.

**Test.** `test_a_message_from_before_a_restart_cannot_be_replayed_after_it` in `tests/adapters/openadr/test_signatures.py`.

**Cost.** After each start, a server whose clock is slow goes unheard for as long as it is slow.

**What is left.** If the server's clock is fast by more than a restart takes, its last messages can still be replayed.
