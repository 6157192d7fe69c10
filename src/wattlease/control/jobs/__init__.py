"""Starting, checkpointing, moving and parking jobs."""
