"""Sources that never end, a followed log or an IRC server, sent through a spool on disk."""
