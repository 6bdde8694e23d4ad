"""Groups that share their moments and no words."""
