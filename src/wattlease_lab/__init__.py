"""The test rig: a simulated site, faults and checkers. The product runs without it."""
