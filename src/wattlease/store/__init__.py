"""A checkpoint store's rules."""
