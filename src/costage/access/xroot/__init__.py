"""A data server for the xroot protocol, version 5.0."""
