"""The rules of a server's agent and guard."""
