# A revoked token fired a reserve through a controller that was cut off

**Found by** a model's reading of the manual, and confirmed in the simulator.

**Cause.** A call needs no quorum, so the controller checked the token against its own old ledger.

**Fix.** Each arming lists the tokens that may call, and counts the revocations. A trigger names its token, and how many revocations its controller knows. A relay refuses it if that controller is behind and the token is not listed. A list of revoked tokens would grow for ever, and a plain list of good ones would refuse a new token at a relay with an old arming.

**Left.** A relay that is cut off too takes the call, and the other learns of it from a latch. The leader could void that trigger, but agents would then ignore a real firing of the same number. `tests/known/test_revoked_caller_on_an_island.py` shows it.

**Cost.** Up to 9 bytes a token in each arming. The caller gets `unavailable`, and not `unauthorized`.

**Test.** `tests/control/events/test_revoked_callers.py`.
