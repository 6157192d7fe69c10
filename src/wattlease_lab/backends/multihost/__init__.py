"""A drill on separate machines. They share a prepared folder and a start time, and no more."""
