"""Work on this machine: the local cluster, its processes, and the central run."""
