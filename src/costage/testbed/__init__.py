"""A whole cluster on one machine, with shaped links and injectable faults."""
