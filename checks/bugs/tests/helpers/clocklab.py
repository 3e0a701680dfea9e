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


def log_after_clocks_were_ahead(build_on_it, is_busy=False):
    """The order in which the log has 24 edits on three nodes, which follow one that was saved a day ahead."""

    def stamp_is_ahead():
        ada.latest()
        ada.land(ogv.create(path := f"probe{time.time()}", "text\n"), message="Probe")
        return ada.blame(path)[0].stamp / 1000 > time.time() + 3600

    def is_set_back():
        for n, agent in enumerate(agents if is_busy else ()):
            agent.land(agent.read(f"f{n}").append("more\n"), message="Meanwhile")
        return all("error" not in Http(c, "ada", node)("latest") for node in c.names)

    c = Cluster(start=False)
    set_clock("+0")
    c.env = dict.fromkeys(c.names, FAKED)
    c.start(*c.names)
    c.wait_ready() or unset("the cluster did not start")
    ada, agents = c.client("ada"), [c.client(node, node) for node in c.names]
    ada.land(*(ogv.create(f"f{n}", "old\n") for n in range(24)), message="Start")
    set_clock("+1d")
    CONTROL or until(stamp_is_ahead, 60, 1) or unset("the nodes kept their time")
    set_clock("+0")
    until(is_set_back, 60, 0.01 if is_busy else 0.1) or unset("still ahead")
    for agent in agents:
        agent.latest()
        if build_on_it and not CONTROL:
            probes = [agent.read(it.path) for it in agent.ls() if it.path.startswith("probe")]
            agent.land(*(it.append("more\n") for it in probes), message="Build on it")
    for n in range(24):
        agent = agents[n % 3 if is_busy else (0, 0, 0, 0, 1, 2)[n % 6]]
        agent.land(agent.read(f"f{n}").write("new\n"), message=str(n))
        time.sleep(0.005 if is_busy else 0.15)
    ada.latest()
    return [it.message for it in reversed(ada.log()) if it.message.isdigit()]
