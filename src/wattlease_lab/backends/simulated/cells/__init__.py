"""A site of several cells, in the simulator."""
