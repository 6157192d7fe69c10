"""Real caps, meters and power switches."""
