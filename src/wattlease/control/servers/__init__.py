"""The servers: what they are, what runs on them, and what they draw."""
