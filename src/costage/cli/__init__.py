"""The costage command."""
