"""The width benchmark: thousands of real task workers at a low rate on cached data. docs/hosts.md lists the steps."""
