"""Checkpoint shards on a store's disk, and on their way there and back."""
