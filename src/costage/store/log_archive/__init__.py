"""The copies of the control log on block servers, which outlive the disks of etcd, the brokers and the agents."""
