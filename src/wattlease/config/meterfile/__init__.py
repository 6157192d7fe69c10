"""A revenue meter's CSV, as utilities export it. What could change the money is never guessed."""
