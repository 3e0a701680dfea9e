# Input: Ann's change moves `src` to `lib` and edits a contested file, so it is held. It is kept. Bob, whose working copy has seen none of this, lands `src/new.py`.
# Happens: "Landed". `src/new.py` is alone in the old directory, with no conflict. The same if he lands it while the move is held, or with `--each-file` after a plain move.
# Right: conflicts.md: the file follows the move or is held, as when the move lands without a decision (CONTROL=1).
from clusterlab import *

cluster = Cluster("--nodes", "1")
url = cluster.urls()["east"]
ann, cy, behind = cluster.agent("ann", url), cluster.agent("cy", url), {}
for top in ("after-keep", "before-keep", "each-file"):
    ann.land(
        ogv.create(f"{top}/src/a.py", "a\n"),
        ogv.create(f"{top}/src/b.py", "b\n"),
        ogv.create(f"{top}/build", "src\n"),
        message="Start",
    )
    cli("clone", url, ROOT / top, "--only", top)
    (ROOT / top / top / "src/new.py").write_text("new\n")
    add = lambda: cli(
        "land", "-m", "Add", *(["--each-file"] if top == "each-file" and not CONTROL else []), cwd=ROOT / top
    )
    build, is_contested = ann.read(f"{top}/build"), top != "each-file" and not CONTROL
    if is_contested:
        cy.land(cy.at(cy.latest()).read(f"{top}/build").write("src tests\n"), message="Cy")
    move = ann.land(ogv.move_directory(f"{top}/src", f"{top}/lib"), build.write("lib\n"), message="Move")
    assert move.held == is_contested
    top == "before-keep" and add()
    if is_contested:
        ann.latest()
        left = ann.decide(ann.conflicts(top)[0], keep=move.op).left
        assert [it.path for it in left] == ([f"{top}/lib/new.py"] if top == "before-keep" else [])
    top != "before-keep" and add()
    paths = [entry.path for entry in ann.at(ann.latest()).ls(top)]
    if f"{top}/src/new.py" in paths and not ann.conflicts(top):
        behind[top] = [path.split("/", 1)[1] for path in paths]
verdict(not behind, behind)
