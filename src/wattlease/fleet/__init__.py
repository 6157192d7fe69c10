"""A fleet: a few controllers with a log of their own, which make one promise for many sites."""
