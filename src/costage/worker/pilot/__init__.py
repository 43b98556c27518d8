"""A supervisor's connection to its agent, and what it receives and sends through it."""
