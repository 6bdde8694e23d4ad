"""Files in any supported format, read as JSON Lines. `files.chunks` is the way in."""
