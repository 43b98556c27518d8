"""A seeded simulation of a whole cluster: the real sans-I/O cores among modelled disks, tape, etcd and links."""
