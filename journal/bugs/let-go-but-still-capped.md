# A server was said to be let go, and was still capped

- **Found** by a model tester, on real daemons with emulated BMCs.
- **Showed** in two ways. `control off` exited 0 while a BMC that answered 503 held its server at the lowest cap. And `wattlease release` exited 0 on a BMC that answered 200 and changed nothing. It also deleted the record of the owner's limits.
- **Cause.** Both took an order for its effect. The agent reported the cap that it had asked for, and nothing read the limits back.
- **Fix.** `restore_limits` reads the device afterwards, and keeps its record if the server is still held down. From its last raise until that has worked, an agent in shadow reports `OVER_CAP`, and after 15 s `STUCK` too. The command waits for the first, and names the second.
- **Tests.** The last tests of `tests/control/test_unfinished_switches.py` and `tests/devices/test_release.py`.
- **Cost.** `control off` takes a second or two more. A BMC that states no range, and clips a cap of `peak_w`, fails a release that has no earlier limits to put back, until `peak_w` is corrected.
- **What failed.** The first fix raised the flag only once the agent had let go. The tester's script still failed: the command returned in the second between the last raise and that moment.
