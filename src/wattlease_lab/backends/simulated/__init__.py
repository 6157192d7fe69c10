"""The production cores on a seeded clock, network and disk."""
