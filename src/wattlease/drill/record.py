"""Reads what a drill left behind."""

from wattlease_lab.record import read_record

__all__ = ["read_record"]
