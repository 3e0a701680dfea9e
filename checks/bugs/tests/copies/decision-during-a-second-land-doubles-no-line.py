"""Bob's change to two files is held. He merges it, puts his line further down, and lands, just as Ada keeps the first.

What is right: at every offset between the two, each of his lines ends in its file once.
With CONTROL=1, the decision is over before the second land begins.
"""

from desk import *

nodes = cluster_up("c", "--nodes", 3, "--round-trips", "100,100,100", name="ada")
os.environ["OGV_URL"] = nodes[0]["url"]
ada, _ = ogv.connect(), new_key("bob")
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
    land = spawn(
        OGV, "land", "-m", "Second", cwd=copy, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    if not CONTROL:
        time.sleep(0.04 * attempt)  # Each attempt tries another offset.
        ada.decide(conflict, keep_all=True)
    said = [land.communicate()[0].split()[0]]
    if said != ["Landed"]:
        if cli("sync", "--merge", cwd=copy)["merge"]:
            print(attempt, said, "markers")
            continue
        said.append(execute("land", "-m", "Third", cwd=copy).stdout.split()[0])
    text = tree(ada, f)[f].split()
    print(attempt, said, text, len(ada.conflicts(f)))
    if text.count("BOB") != 1 or tree(ada, g)[g] != "g\nbob\n":
        verdict(False, said, text, tree(ada, g))
verdict(True)
