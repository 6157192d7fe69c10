"""What adapters share. A scheduler's takes turns, registers jobs, and counts the time they lose.
A grid's follows standing limits, over TLS."""
