#!/bin/sh
# Replaces the local backend's `python`, whose last two arguments are the job directory and the rank.
shift $(($# - 2))
cd "$(dirname "$0")/../../.." && exec .venv/bin/python -m benchmarks.control.scale.supervisor "$@"
