"""Scheduling experiments: the real broker core in virtual time, with sites, links and drives modelled as rates."""
