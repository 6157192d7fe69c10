# A server whose type was changed kept its old devices

**Found by.** An independent model tester of the operator's tools.

**How it showed.** After `site apply` changed a server's type, an event was missed by 31% and read `kept`.

**Cause.** Agent and guard opened the devices of the type in their file, once.

**Fix.** The devices follow the assignment. A type that has no table in the server's file leaves it unmetered, and so offering nothing.

**Test.** `tests/devices/test_retyping.py`.

**Cost.** None measured.
