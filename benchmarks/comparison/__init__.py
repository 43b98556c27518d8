"""Jobs finished an hour: costage against XCache and against stage-then-run, on the main workload."""
