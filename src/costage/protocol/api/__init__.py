"""The requests and replies of the control API, one module for each caller or subject."""
