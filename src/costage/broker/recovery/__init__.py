"""Rebuilds from the block servers what the control state has lost."""
