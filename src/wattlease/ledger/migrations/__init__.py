"""Opening logs that releases before 0.4.0 wrote."""
