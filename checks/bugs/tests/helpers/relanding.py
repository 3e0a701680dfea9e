"""Bob's change to two files is held. He merges it, puts his line further down, and lands, just as Ada keeps the first."""

from desk import *

nodes = cluster_up("c", "--nodes", 3, "--round-trips", "100,100,100", name="ada")
os.environ["OGV_URL"] = nodes[0]["url"]
ada, _ = ogv.connect(), new_key("bob")


def second_lands(*options, is_wide=True, merges=True):
    """Tries many offsets between the two. Gives the two paths, Bob's copy, and what his land has said.

    Unless it `is_wide`, the change is to the first file alone. Unless he `merges`, he does not sync in between.
    With CONTROL=1, the decision is over before that land begins.
    """
    for attempt in range(3 if CONTROL else 12):
        f, g, copy = f"{attempt}/f", f"{attempt}/g", ROOT / f"copy{attempt}"
        create(ada, {f: "1\n2\n3\n4\n5\n", g: "g\n", f"{attempt}/h": "h\n"})
        cli("clone", nodes[0]["url"], copy, "--only", attempt, who="bob")
        ada.land(ada.read(f).replace("1\n", "1\nADA\n"), message="Ada")
        put(copy / f, "1\nBOB\n2\n3\n4\n5\n"), is_wide and put(copy / g, "g\nbob\n")
        cli("land", "-m", "First", cwd=copy)["held"] or unset("the first land is not held")
        merges and cli("sync", "--merge", cwd=copy)
        put(copy / f, "1\n" + "ADA\n" * merges + "2\n3\n4\nBOB\n5\n")
        ada.latest()
        conflict = ada.conflict(ada.conflicts(f)[0].id)
        if CONTROL:
            ada.decide(conflict, keep_all=True)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        given = [option.format(attempt=attempt) for option in options]
        land = spawn(OGV, "land", "-m", "Second", *given, cwd=copy, **pipes)
        if not CONTROL:
            time.sleep(0.04 * attempt)
            ada.decide(conflict, keep_all=True)
        yield f, g, copy, land.communicate()[0]


def has_his_line_once(lands):
    """Gives the verdict. Either the decision or the land takes effect, and only a decision that has lost may wait."""
    for f, _, _, said in lands:
        text = tree(ada, f)[f].split()
        print(f, said, text)
        if text.count("BOB") != 1 or any(it.kind != "overruled" for it in ada.conflicts(f)):
            verdict(False, said, text, ada.conflicts(f))
    verdict(True)
