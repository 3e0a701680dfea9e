"""Ada lands a change to two files in the west, while an import in the east brings a commit that deletes one of them.
Wrong: a cut that has both, as any reader's may, has only half of her change. The delay is tuned until the two meet.
Right: her change is in the tree whole or held whole. `CONTROL=1` lets each import end first."""

# Known issue: A Git import that deletes a file can split a concurrent change from another region for a few round trips, or until a decision if its node dies just then. [broken promise, race]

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
