"""Tucker3 of a sparse tensor whose rows are spread over a team."""
