"""Several whole sites and the fleet above them, in one simulated world."""
