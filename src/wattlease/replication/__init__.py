"""A replicated state machine that serves clients' requests. It knows nothing of power."""
