"""The leader's decisions, and the replica that joins them to the log."""
