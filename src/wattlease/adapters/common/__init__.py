"""What every scheduler's adapter does: take turns, register jobs, and count the time they lose."""
