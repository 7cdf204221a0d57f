"""Clusters of many server processes on one machine."""

from nyala.local.cluster import LocalCluster, LocalClusterOptions
from nyala.local.process import ServerProcess

__all__ = ["LocalCluster", "LocalClusterOptions", "ServerProcess"]
