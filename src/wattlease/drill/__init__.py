"""The test rig's public API, for users' own tests. The rig is `wattlease_lab`."""
