# Known issue: If a chain has over a thousand backups, reading it fails with the usual limit on open files. Raise `ulimit -n`. [broken promise]
"""A chain of 1,100 backups, which is 46 days of one an hour, replays and restores in a shell with the usual 1,024 open files.

Harm: broken promise, which shows only on the day of the restore. Every export of the chain succeeds.
Promise: docs/operating.md, "Backing up only what is new": "`replay`, `--restore` and `bundle import` take a whole chain".
Steps: export 1,100 links, each with `--base` of the last. Give them all to the three commands, with a soft limit of 1,024 files.
Wrong: each fails with "Too many open files", and names a sound bundle as one that it cannot read.
Right: each succeeds.
Cause: `Chain::open` (crates/bundle/src/chain.rs) keeps every link open, each with a buffer of 1 MiB, and only nodes raise the limit.
CONTROL=1 makes 100 links.
"""

import resource

from storelab import *

c = Cluster(regions=("east",))
repo, links = ogv.connect(c.url()), []
for n in range(100 if CONTROL else 1100):
    n % 10 or repo.land(ogv.create(f"file-{n}", "text\n"), message="Add")
    cli("bundle", "export", f"{n}.bundle", *(("--base", links[-1]) if links else ()), "--url", c.url())
    links.append(f"{n}.bundle")

resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
commands = {
    "replay": ("replay", *links),
    "restore": ("cluster", "plan", "hosts", "--out", "copy", "--restore", *links),
    "import": ("bundle", "import", *links, "--url", c.url()),
}
failed = {name: done.stderr.strip() for name, args in commands.items() if (done := execute(*args)).returncode}
verdict(not failed, failed)
