"""Bob's change to two files is held. He merges it, puts his line further down, and lands, just as Ada keeps the first."""

from desk import *

nodes = cluster_up("c", "--nodes", 3, "--round-trips", "100,100,100", name="ada")
os.environ["OGV_URL"] = nodes[0]["url"]
ada, _ = ogv.connect(), new_key("bob")


def second_lands(*options):
    """Tries many offsets between the two. Gives the two paths, Bob's copy, and what his land has said.

    With CONTROL=1, the decision is over before that land begins.
    """
    for attempt in range(3 if CONTROL else 12):
        f, g, copy = f"{attempt}/f", f"{attempt}/g", ROOT / f"copy{attempt}"
        create(ada, {f: "1\n2\n3\n4\n5\n", g: "g\n"})
        cli("clone", nodes[0]["url"], copy, "--only", attempt, who="bob")
        ada.land(ada.read(f).replace("1\n", "1\nADA\n"), message="Ada")
        put(copy / f, "1\nBOB\n2\n3\n4\n5\n"), put(copy / g, "g\nbob\n")
        cli("land", "-m", "First", cwd=copy)["held"] or unset("the first land is not held")
        cli("sync", "--merge", cwd=copy)
        put(copy / f, "1\nADA\n2\n3\n4\nBOB\n5\n")
        ada.latest()
        conflict = ada.conflict(ada.conflicts(f)[0].id)
        if CONTROL:
            ada.decide(conflict, keep_all=True)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        land = spawn(OGV, "land", "-m", "Second", *options, cwd=copy, **pipes)
        if not CONTROL:
            time.sleep(0.04 * attempt)
            ada.decide(conflict, keep_all=True)
        yield f, g, copy, land.communicate()[0]
