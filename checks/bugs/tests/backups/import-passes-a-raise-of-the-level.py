# Input: a repository of 0.1 is backed up, upgraded and edited. A copy is restored from the old backup, and a new one is imported.
# Without the fix: the import stops with the final error unsupported_version, "ask an admin to raise the level", though the bundle raises it.
# Right: the import ends with the backup's digests.
from clusterlab import *

c = Cluster(*ONE, *restoring("older-clients-undo-is-no-redo"))
cli("bundle", "export", "1.bundle", "--url", c.url())
cli("cluster", "upgrade", c.dir)
c.import_files({"b": "1\n"})
cli("bundle", "export", "2.bundle", "--url", c.url())
copy = Cluster(*ONE, "--restore", f"{ROOT}/1.bundle", name="copy")
status, answer = run("bundle", "import", "2.bundle", "--url", copy.url())
verdict(status == 0 and copy.tree() == c.tree(), f"the import exits {status}: {answer}")
