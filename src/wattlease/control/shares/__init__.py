"""A site's side of a fleet: what it tells the fleet, and the shares that it takes."""
