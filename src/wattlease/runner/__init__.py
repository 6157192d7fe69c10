"""Real processes behind the `Runner` port."""
