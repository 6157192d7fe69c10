# A rotation that was run again cut off every client

**Found by** a model tester, who killed one agent in the last step of `keys rotate --clients-ready`, and then ran it again as its message says.

**Cause.** `cluster.key` is saved before each step is sent. After the last it has one generation, as it has before the first. So the second run made a whole new rotation,
and took `--clients-ready` to be about an authority that no client had seen.

**Fix.** A file marks the last step until every node has confirmed it. And the run that begins a rotation never goes past the first step.

**Cost.** A script that rotates with one command must now use the manual's two.

**Test.** `tests/daemons/test_rotation.py::test_a_rotation_that_is_run_again_cuts_off_no_client`.
