"""Baselines, events' traces and the site meter."""
