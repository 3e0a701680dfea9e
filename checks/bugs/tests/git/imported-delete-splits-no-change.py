"""Ada lands a change to two files in the east, while an import in the west brings a commit that deletes one of them.
Wrong: half of her change is in the tree, and the other half waits in a conflict. The delay is tuned until the two meet.
Right: her change is in the tree whole or held whole. `CONTROL=1` lets each import end first."""

# Known issue: A Git import that deletes a file can split a concurrent change from another region, leaving half landed and half held. [broken promise, race]

from clusterlab import *

c = Cluster("--nodes", "3", "--round-trips", "200,200,200").as_default()
G, tries = ROOT / "g", range(3 if CONTROL else 24)
git(ROOT, "init", "-q", "-b", "main", G)
for n in tries:
    put(G / f"lib{n}", f"lib {n}\n"), put(G / f"app{n}", f"app {n}\n")
git(G, "add", "-A"), git(G, "commit", "-qm", "Start")
cli("git", "import", G)
ada, takes = c.client("ada"), None
for n in tries:
    git(G, "rm", "-q", f"lib{n}"), git(G, "commit", "-qm", "Delete")
    ada.latest()
    edits = ada.read(f"lib{n}").append("def new(): ...\n"), ada.read(f"app{n}").append("new()\n")
    importer = spawn(OGV, "git", "import", G, "--url", c.url("west-1"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if CONTROL or not takes:
        began = time.monotonic()
        importer.wait()
        takes = time.monotonic() - began - 0.3
    else:
        time.sleep(takes)
    landed = ada.land(*edits, message="Add and use")
    importer.wait(60), time.sleep(0.5)
    now = tree(ada)
    has = ["new()" in now.get(f"{name}{n}", "") for name in ("lib", "app")]
    takes = max(0.01, takes + (-0.02 if landed.held else 0.013))
    if has[0] != has[1]:
        verdict(False, f"try {n}: held={landed.held}; lib has her edit: {has[0]}; app has it: {has[1]};", listed(ada))
verdict(True)
