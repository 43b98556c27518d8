"""The connections of a block server, and the order of its replies."""
