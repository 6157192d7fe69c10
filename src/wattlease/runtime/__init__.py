"""Daemons, transport, disks and job processes. No policy."""
