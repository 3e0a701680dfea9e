# Input: a backup is restored, and the admin revokes Eve in the copy. In the original her key is renewed, and she lands a file. That is exported and imported.
# Right: the import stops at her operation, as the manual says. CONTROL=1 leaves out the renewal.
from lab import *

old = cluster_up("old", *ONE)[0]["url"]
public = cli("key", "new", ROOT / "eve.key", "--name", "eve", "--expires", "1h", "--url", old)["key"]
cli("bundle", "export", "first", "--url", old)
new = cluster_up("new", "--restore", ROOT / "first", *ONE)[0]["url"]
cli("cluster", "upgrade", "new")
cli("key", "revoke", "eve", "--url", new)
CONTROL or cli("key", "grant", public, "--name", "eve", "--expires", "8h", "--url", old)
ogv.connect(old, key=ROOT / "eve.key").land(ogv.create("hers", "text\n"), message="by a revoked key")
cli("bundle", "export", "second", "--url", old)
imported, read = run("bundle", "import", "second", "--url", new), run("cat", "hers", "--url", new)
verdict(imported[0] and read[0], imported, read)
