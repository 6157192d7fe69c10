"""Plays a scenario against a running cluster, and notes what its clients see."""
