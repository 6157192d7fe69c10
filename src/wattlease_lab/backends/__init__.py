"""Where a scenario runs: on a virtual clock, on this machine, or on many."""
