"""Archives the control log, and continues after its loss."""
