"""Verdicts from bounds on power: of one site, or of many sites whose seconds are added up."""
