"""Real hardware: caps, meters and power switches, behind the ports that the plant implements."""
