# Operator 14: the documented upgrade installed nothing

A model that tested the operator's tools installed the new wheel over the old one. pip exited with 0 and kept the old code,
because both wheels had the version 0.1.0 although the changelog said 0.2.0.

The version is now 0.3.0. `tests/unit/test_release.py` fails unless `pyproject.toml`, the changelog's first heading and the
wheel's name in the installation steps agree.
