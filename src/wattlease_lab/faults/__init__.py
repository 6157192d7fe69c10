"""Injecting faults, and the evidence of what they did."""
