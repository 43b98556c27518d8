"""Read remote tape data as if it were on a local disk."""
