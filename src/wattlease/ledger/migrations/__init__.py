"""Giving the entries of earlier formats the effect that they had."""
