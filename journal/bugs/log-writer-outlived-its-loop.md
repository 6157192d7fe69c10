# A stopping controller printed a traceback after its last line

**Found by.** A whole run of CI, once, in `test_a_rolling_upgrade_to_a_new_format_keeps_an_event`.

**How it showed.** A controller that was too old for the cluster's format stopped, as it should. Its last line should have said why, but a traceback
from the log writer's thread followed it.

**Cause.** A controller starts its writer, and then builds its replica, which reads the log and at once begins to write. If that raised, as it does on a log in a later format,
the constructor never returned, so nobody had a controller to close. The writer went on while the loop and the log's file were closed under it, and
`call_soon_threadsafe` raised. This comes from reading the code: every other way out closes the writer. The two halves were then shown apart, each every time.

**Fix.**

- A controller whose replica cannot be built closes its writer, links and pulses before it raises. That holds for a fleet's too.
- A thread that its daemon does not wait for reaches the loop only through `system/threads.py`. A `LoopInbox` closes by itself when the loop's tasks are cancelled,
  which is before the loop closes, and then drops every call. It needs no clean-up by its owner, since a missed clean-up was the bug.

**The same mistake elsewhere.**

| thread | finding |
| --- | --- |
| a store's transfers and chores | They checked the stop flag and then called the loop, which is a race, and the flag stays unset if the store fails as it starts. They now use an inbox |
| calls to power switches | The pool is shut down without waiting, and `run_in_executor` has the same check and call. They now use `in_pool` |
| a DNP3 master's connection | It calls under the lock with which the listener hangs up on it, and only if that has not happened. Unchanged |
| the MQTT client, the blocking client, `asyncio.to_thread` | Each is joined before its loop closes. Unchanged |

**Test.** `tests/system/test_threads.py`. Its four cases for the controllers and the writer fail without the fix. The store's and the switches' races were not provoked.

**Cost.** A lock for each call from a thread, and an idle task for each inbox. It was not measured.

**Not chosen.** To catch the `RuntimeError` would have hidden the traceback, and left the writer at work in a file that is being closed.
