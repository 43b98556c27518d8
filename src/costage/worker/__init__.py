"""The supervisor that runs a job's processes under the submitter's account and saves their outputs."""
