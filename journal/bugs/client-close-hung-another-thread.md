# `Client.close()` hung another thread's call

**Found by.** a model's reading of the code

**How it showed.** A thread that was in a call never returned once another had closed the client.

**Cause.** The loop was stopped with that call's task still in it.

**Fix.** Closing cancels the calls first, and each raises `unavailable`.

**Test.** `tests/client/test_closing.py`.

**Cost.** None.
