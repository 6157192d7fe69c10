"""A cell: the planner of one branch of a site. It shares only messages with the root."""
