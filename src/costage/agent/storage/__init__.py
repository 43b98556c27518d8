"""Reconciles the site's block servers with the replicas of the control state."""
