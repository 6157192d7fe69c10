"""Answering and amending grid events."""
