"""A DNP3 outstation: setpoints become limits under standing limits, and power is read back."""
