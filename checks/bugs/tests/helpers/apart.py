"""Changes that land, are built on, and are then held. Only an import does that: Ada works in a copy of Bob's cluster, and her history is imported into his."""

from clusterlab import *


def start(files, *names):
    """Bob's cluster with these files and keys, and its copy."""
    own = Cluster(*ONE)
    own.fill(dict.fromkeys(files, "old\n"))
    for name in ("ada", "bob", *names):
        own.known_key(name)
    cli("bundle", "export", ROOT / "common", "--url", own.url())
    copy = Cluster(*ONE, "--restore", ROOT / "common", name="copy")
    copy.admin("upgrade")
    return own, copy


def meet(own, copy):
    """Gives Ada's client of Bob's cluster."""
    cli("bundle", "export", ROOT / "rival", "--url", copy.url())
    cli("bundle", "import", ROOT / "rival", "--url", own.url())
    own.admin("upgrade")  # The copy has revoked the key of its nodes.
    return own.client("ada")
