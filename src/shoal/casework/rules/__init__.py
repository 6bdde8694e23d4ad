"""Benign rules, which keep crowds that an analyst has vouched for from raising alerts."""
