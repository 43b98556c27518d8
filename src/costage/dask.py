"""The public name of `costage.access.dask`."""

from costage.access.dask import CostageCluster

__all__ = ["CostageCluster"]
