"""Reports that prove what an event delivered."""
