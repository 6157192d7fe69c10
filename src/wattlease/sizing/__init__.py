"""`wattlease plan`: what a site could have sold, from a history of its jobs and with no cluster."""
