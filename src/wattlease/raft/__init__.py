"""The replicated log. It knows nothing of power."""
