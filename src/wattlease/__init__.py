"""A fail-safe demand-response controller for batch clusters."""
