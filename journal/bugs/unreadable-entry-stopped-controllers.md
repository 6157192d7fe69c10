# An entry that could not be read back would stop every controller

**Found by.** A reading of the journal.

**How it showed.** It was not seen in use. In the simulator, a decision with a value past its bound was committed, and each controller
stopped on applying it.

**Cause.** Encoding checks no bound, and decoding does. A controller must stop at an entry that it cannot read, since others may.

**Fix.** The leader decodes each entry before it proposes it. A bad one is then a failure of that leader or request, which is contained.

**Test.** `test_an_entry_that_could_not_be_read_back_is_never_logged`.

**Cost.** One more decoding of each entry, on the leader.
