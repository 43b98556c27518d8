"""Server liveness, layouts, space, replica transitions and uploads."""
