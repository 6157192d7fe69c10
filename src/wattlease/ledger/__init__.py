"""The state that is rebuilt from the log: commitments and jobs."""
