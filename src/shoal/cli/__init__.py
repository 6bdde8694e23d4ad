"""The command line. What every command shares is here: flags, errors, and text for a terminal."""
