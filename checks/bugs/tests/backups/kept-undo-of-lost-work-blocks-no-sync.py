"""A kept undo names work that the restored backup lacks.

Wrong: `sync --restored` drops it in silence, or no later sync gets past it.
Right: a command says that it is not sent, and the copy can land again.
"""

from clusterlab import *

c = Cluster()
c.import_files({"f": "old\n"})
ada = c.clone("ada")
cli("bundle", "export", "1.bundle", "--url", c.url())
repo = c.client("ada")
bad = repo.land(repo.read("f").write("bad\n"), message="a mistake").op
c.kill("west-1", "north-1")
"is kept" in str(run("undo", bad, "--timeout", "15", cwd=ada)) or unset("the undo is not kept")
c.admin("down")
c = Cluster(*ONE, "--restore", ROOT / "1.bundle", name="copy")
cli("cluster", "upgrade", c.dir)
first = execute("sync", "--restored", c.url(), cwd=ada)
put(f"{ada}/f", "new\n")
later = [run("sync", cwd=ada), run("land", "-m", "more", cwd=ada)]
verdict("is not sent" in first.stderr and not any(status for status, _ in later), first, later)
