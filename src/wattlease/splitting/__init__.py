"""Dividing one target among parts, and adding their terms up: for a fleet, and for cells."""
