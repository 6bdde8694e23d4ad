"""Watches on words, links and sites in every sealed message."""
