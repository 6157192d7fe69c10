"""A controller's log on disk, and its backups."""
