"""Pure definitions shared by every process: units, errors, records, layouts and tags."""
