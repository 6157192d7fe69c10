# A busy blade's enclosure was taken for the server

**Found by.** a model tester, on real daemons

**How it showed.** The blade's chassis answered 503 as the agent started. The shared enclosure got one server's limit, for good.

**Cause.** A chassis that could not be read was passed over, and an enclosure is the fallback when there is no other.

**Fix.** There is no fallback while another chassis is only busy.

**Test.** `test_an_enclosure_is_not_taken_for_a_blade_that_is_busy` in `tests/devices/test_redfish_layouts.py`.

**Cost.** None.
