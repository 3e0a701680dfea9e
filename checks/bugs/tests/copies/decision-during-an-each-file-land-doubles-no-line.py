# Known issue: If a held land is kept just as its working copy lands it again with `--each-file`, with `--if-unchanged` or as a single file, a line can be there twice. The land says so, or a conflict is left. Delete one copy. [wrong answer, race]
# With CONTROL=1, the decision is over before the second land begins.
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
        OGV,
        "land",
        "-m",
        "Second",
        "--each-file",
        cwd=copy,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    if not CONTROL:
        time.sleep(0.04 * attempt)  # Each attempt tries another offset.
        ada.decide(conflict, keep_all=True)
    said = land.communicate()[0]
    ada.latest()
    text = tree(ada, f)[f].split()
    print(attempt, said, text)
    if text.count("BOB") > 1:
        verdict(False, said, text)
verdict(True)
