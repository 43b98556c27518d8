"""Wire protocols and authentication."""
