"""The FUSE mount. It speaks the kernel's protocol itself; journal/mount.md says why."""
