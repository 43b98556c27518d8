"""Paced sparse scans, which are the hardest readers of the main benchmark."""
