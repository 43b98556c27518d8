#!/bin/sh
# Replaces the local backend's `python`.
cd "$(dirname "$0")/../../.." && exec .venv/bin/python -m benchmarks.control.scale.supervisor
