"""Connections to the grid's protocol and to a batch scheduler."""
