# Input: after a backup, Bob, who is no admin, makes a read-only key for an agent, and revokes it. A copy is restored from the backup, and catches up with `bundle import`.
# Without the fix: the import fails with a final error, and the revoked key reads the copy. Right: it ends, and the key is refused. CONTROL=1 has the admin revoke it.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "old\n"})
here, as_bob = ("--url", c.url()), ("--key", c.key("bob"))
cli("bundle", "export", "1.bundle", *here)
cli("key", "new", "bot.key", "--name", "bot", "--agent", "--read-only", *as_bob, *here)
cli("key", "revoke", "bot", *(() if CONTROL else as_bob), *here)
cli("bundle", "export", "2.bundle", *here)
copy = Cluster(*ONE, "--restore", f"{ROOT}/1.bundle", name="copy")
status, answer = run("bundle", "import", "2.bundle", "--url", copy.url())
reads = not run("cat", "a", "--key", "bot.key", "--url", copy.url())[0]
verdict(not status and not reads, f"the import exits {status}: {answer}; the revoked key reads: {reads}")
