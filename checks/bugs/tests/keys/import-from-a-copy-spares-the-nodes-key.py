# Input: a copy is restored and gets `cluster upgrade`, as the manual says. Work is done there, and brought back to the first cluster with `bundle import`.
# The bug was: the import exits 0, and has revoked the first cluster's own node key. No stale edit can be saved there again. The alarm says to run `cluster upgrade`, which exits 0 and mends nothing.
# Right: the first cluster goes on working, or the import is refused before it saves anything.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "0\n", "b": "0\n"})
cli("cluster", "upgrade", c.dir)
ada, bob = c.clone("ada"), c.clone("bob")
cli("bundle", "export", "1.bundle", "--url", c.url())
copy = Cluster(*ONE, "--restore", f"{ROOT}/1.bundle", name="copy")
if not CONTROL:
    cli("cluster", "upgrade", copy.dir)
there = copy.client("ada")
there.land(there.read("a").write("done in the copy\n"), message="edit")
cli("bundle", "export", "2.bundle", "--url", copy.url())
print("import: ", run("bundle", "import", "2.bundle", "--url", c.url()))
print("upgrade:", c.admin("upgrade"))
put(f"{bob}/b", "bob\n"), cli("land", "-m", "bob", cwd=bob)
time.sleep(2.5)
put(f"{ada}/b", "ada\n")
status, answer = run("land", "-m", "stale", "--timeout", "8", cwd=ada)
verdict(status == 0, f"a stale land exits {status}: {answer.get('error', {}).get('message', 'held')}")
