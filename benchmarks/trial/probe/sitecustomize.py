"""Python imports this at its start in a trial with --probe, which is how the probe gets into a build's nodes."""

import sys

if "shoal node" in " ".join(sys.orig_argv):
    import node_probe

    node_probe.install()
