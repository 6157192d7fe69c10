"""A relay's rules."""
