"""Plays a scenario on any back end. `backend` says what one must give."""
