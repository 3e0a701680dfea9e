"""Bob signs a new `config`, but cannot send it yet. Ada adds her own, which is exported. Bob moves hers to `legacy`, and sends his.
A cluster that was restored from an older backup imports all that from a bundle. Git merges the export, and edits Ada's file.
Wrong: the import puts that edit into Bob's file. Right: it is in `legacy`. `CONTROL=1` has Bob sign just before he sends."""

# Known issue: After a restore and bundle import, a Git edit to a since-moved file can go into another file that took its old path. [wrong answer]

from single import *

G = ROOT / "g"
os.environ["OGV_URL"] = cluster_up("first", *ONE)[0]["url"]
cli("bundle", "export", ROOT / "early")
git(ROOT, "init", "-q", "-b", "main", G)
write(G, {"README": "hello\n"}), git(G, "add", "-A"), git(G, "commit", "-qm", "Start")
cli("git", "import", G)
ada, bob = clone("ada", "--key", key("ada")), ogv.connect(key=key("bob"))
put(ada / "config", "old\na\nb\nlimit=3\n")
sign = lambda: bob.sign(ogv.create("config", "new\na\nb\nlimit=3\n"), message="Another")
early = sign()
cli("land", "-m", "Add", cwd=ada)
cli("git", "export", G), bob.latest()
bob.land(bob.read("config").move("legacy"), message="Move")
bob.send(sign() if CONTROL else early).held and unset("his file is held")
cli("bundle", "export", ROOT / "late"), cli("cluster", "down", ROOT / "first")

os.environ["OGV_URL"] = cluster_up("second", *ONE, "--restore", ROOT / "early")[0]["url"]
cli("cluster", "upgrade", ROOT / "second"), cli("bundle", "import", ROOT / "late")
git(G, "merge", "ogv"), put(G / "config", "old\na\nb\nlimit=9\n"), git(G, "commit", "-qam", "Raise")
cli("git", "import", G)
got = {path: cli("cat", path)["text"].split() for path in ("legacy", "config")}
verdict("limit=9" in got["legacy"] and "limit=3" in got["config"], got)
