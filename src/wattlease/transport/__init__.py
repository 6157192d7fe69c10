"""Links and datagrams between the daemons."""
