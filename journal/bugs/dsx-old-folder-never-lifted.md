# From an old folder, the DSX adapter never ended a target

**Found by** a model tester, on real daemons.

**How it showed.** The folder was from before a scheduled target began. After the target's end, the site stayed at 60 kW, and the grid was told of no target.

**Cause.** The adapter took its own limit for another sender's, which stands until the next message.

**Fix.** At the first reading, a limit that equals one in the logged plan is the adapter's to end. Always to send again was tried first, and undid a limit that another program had sent meanwhile.

**Cost.** Another sender's limit of exactly that size is ended too.

**Test.** `tests/adapters/dsx/test_adapter.py::test_a_target_that_has_ended_is_lifted_from_a_folder_that_never_saw_it_start`.
