"""Where checkpoints' copies are, and their repair."""
