"""Admitting events, and keeping them by lowering and raising caps."""
