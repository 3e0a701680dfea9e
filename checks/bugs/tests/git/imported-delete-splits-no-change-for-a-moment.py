"""Ada lands a change to two files in the west, while an import in the east brings a commit that deletes one of them.
Wrong: a cut that has both, as any reader's may, has only half of her change. The delay is tuned until the two meet.
Right: her change is in the tree whole or held whole. `CONTROL=1` lets each import end first."""

# Known issue: If a Git import deletes a file just as another region changes it with other files, readers see half of that change for a few round trips. If the import's node dies then, it stays so: decide the conflict. [wrong answer, race]

import functools

from clusterlab import *

idle_client = functools.cache(ogv.connect)


def with_both(ada, landed):
    ada.latest()
    imported = cli("git", "at", git(ROOT / "g", "rev-parse", "HEAD"))["token"]
    reader = idle_client()
    reader.observe(landed.token), reader.observe(imported)
    return {it.path: it.text for it in ada.at(reader.token).checkout()}


cross_imported_deletes(with_both)
