"""Listening on an IRCv3 server."""
