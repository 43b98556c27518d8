"""The compute backends: local processes, Slurm and HTCondor."""
