"""The vocabulary: the site, jobs, messages and the timing budget."""
