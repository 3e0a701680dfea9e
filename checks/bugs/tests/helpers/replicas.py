"""A cluster that has one node unless it is given more, with callers for HTTP."""

import clusterlab
from lab import *


class Cluster(clusterlab.Cluster):
    key = clusterlab.Cluster.known_key

    def __init__(self, *options, **how):
        super().__init__(*(options or ONE), **how)

    def up(self, *options, **how):
        super().up("--timeout", "60", *options, **how)

    def http(self, name, node="east-1"):
        return clusterlab.Http(self, name, node)
