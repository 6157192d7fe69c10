"""Opening logs that releases before 0.5.0 wrote."""
