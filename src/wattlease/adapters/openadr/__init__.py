"""An OpenADR 2.0b client (a VEN) that takes a grid's events to the cluster's API."""
