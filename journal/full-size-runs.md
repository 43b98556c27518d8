# Both full-size runs on separate machines, with pilots

## The questions

One machine cannot answer these: it has neither the memory for 2,000 real workers, nor the disks and cores of `separate-machines`.

1. Do 2,000 real workers under Slurm finish 126 s of work within 160 s, now that supervisors are [pilots](pilots.md)? If not, what limits them?
2. Is a task lost or doubled when a server host, an agent and the active broker fail at that width?
3. What part of its bound does the main benchmark reach at full size, and what is the next limit?

Five small hosts try the scripts first. The full runs use the same hosts as at 0f0e256, so that the figures compare.
