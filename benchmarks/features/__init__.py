"""The time and the memory of the user commands, on small and large inputs."""
