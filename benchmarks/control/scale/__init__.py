"""The real brokers, agents and etcd at the design target, with emulated block servers, movers and workers."""
