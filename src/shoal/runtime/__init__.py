"""What every part needs from its process: tasks, errors, the network's interface, the grid and the terminal."""
