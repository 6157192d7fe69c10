"""The one place that works out how much power a scope can draw."""
