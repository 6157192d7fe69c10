"""Measuring the swings of large jobs, and capping those that would break the ramp limit."""
