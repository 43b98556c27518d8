"""The etcd client, and the checks that keep a member with an old or slow disk from harming the cluster."""
