"""Single-figure benchmarks on modelled hard disks. See docs/disk-benchmarks.md."""
