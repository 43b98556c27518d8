"""Durable control state: the etcd log and the catalog."""
