# Input: after a backup, eve lands an edit and is revoked, v1 is tagged, and Bob is granted a key and lands. A copy is restored from the backup and gets its own tag v1. The later backup is imported.
# Without the fix: the import stops at the tag, each time it is run, so Bob's later work never arrives. Eve's edit is in the copy, but her revocation, which came before the tag, is not: her key works there.
# Right: what comes before the stop has been sent, the revocation too. Better, a taken tag name is reported and the rest goes on.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "0\n", "b": "0\n"})
eve = c.client("eve")
cli("bundle", "export", "1.bundle", "--url", c.url())
eve.land(eve.read("a").write("eve\n"), message="eve")
cli("key", "revoke", "eve", "--url", c.url())
cli("tag", "v1", "--url", c.url())
bob = c.client("bob")
bob.land(bob.read("b").write("bob\n"), message="bob")
cli("bundle", "export", "2.bundle", "--url", c.url())
copy = Cluster(*ONE, "--restore", f"{ROOT}/1.bundle", name="copy")
cli("tag", "other" if CONTROL else "v1", "--url", copy.url())
for _ in range(2):
    status, answer = run("bundle", "import", "2.bundle", "--url", copy.url(), "--timeout", "3")
    print(status, answer.get("error", {}).get("message", answer))
works = run("cat", "a", "--url", copy.url(), "--key", f"{ROOT}/eve.key")[0] == 0
verdict(
    not works,
    f"the revoked key works in the copy: {works}; the backup has {c.tree()}, and the copy {copy.tree()}",
)
