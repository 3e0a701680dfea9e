"""Clusters and programs whose clocks can be set."""

from storelab import *

library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or unset("libfaketime is not installed")
FAKED = {
    "LD_PRELOAD": library[0],
    "FAKETIME_TIMESTAMP_FILE": f"{ROOT}/clock",
    "FAKETIME_NO_CACHE": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "DONT_FAKE_MONOTONIC": "1",
}


def set_clock(offset):
    """That of each process which has FAKED in its environment."""
    put("clock.new", "+0" if CONTROL else offset)
    os.rename(ROOT / "clock.new", ROOT / "clock")


def lone_node(offset):
    """A cluster of one node, which can only go by its own clock."""
    c = Cluster(regions=("east",), start=False)
    set_clock(offset)
    c.env["east-1"] = FAKED
    c.start("east-1")
    c.wait_ready() or unset("the node did not start")
    return c


def misdated(repo, offset, plan, pack_too=False):
    """Lands what `plan` gives on a lone node, stamped `offset` ahead. Leaves the clock right."""
    set_clock(offset)
    repo.latest()
    edit = plan()
    pack_too or set_clock("+0")
    op = repo.land(edit, message="Misdated").op
    set_clock("+0")
    repo.latest()
    return op
