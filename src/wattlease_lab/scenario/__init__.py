"""A simulated site, its jobs, and the events and faults that it meets."""
