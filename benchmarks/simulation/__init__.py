"""The real broker core in virtual time, with sites, disks, links and drives modelled as rates. See docs/sizing.md."""
