"""The mover process: recalls files with one tape drive."""
