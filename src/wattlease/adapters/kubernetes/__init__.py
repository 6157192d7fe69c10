"""Runs beside Kubernetes: registers its pods, gates their starts, and lends its Jobs time."""
