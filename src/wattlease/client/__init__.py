"""The API's clients. Programs import them from `wattlease.api`."""
