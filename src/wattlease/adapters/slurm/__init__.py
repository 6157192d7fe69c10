"""Slurm keeps the queue and the placement. This adapter tells each side what the other needs.

It stores nothing of its own: whatever must survive its restart is in Slurm or in the log.
"""
