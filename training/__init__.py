"""Makes the judge's weights: draws campaigns and crowds at random, runs the detector on them, and fits the model."""
