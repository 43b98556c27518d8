"""The site agent process: reconciles one site with the desired state."""
