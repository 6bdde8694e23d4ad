"""Watches on words, links, sites, tags and accounts in every sealed message."""
