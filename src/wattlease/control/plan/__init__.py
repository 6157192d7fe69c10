"""Planning: from a frozen view and the limits to the orders that would keep them."""
