"""Measures a worker's waits, resource use and connections to gateways."""
