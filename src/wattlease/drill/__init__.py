"""Scenarios, runs on real processes, faults and checkers."""
