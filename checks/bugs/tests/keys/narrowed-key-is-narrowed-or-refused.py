# Input: an admin narrows an agent's key with `key grant PUBLIC_KEY --read-only`, and widens another's with `key grant PUBLIC_KEY --write docs src`.
# The bug was: both print "Granted", and `key list` shows the new limits beside the old. Neither has any effect: the first key lands a change, and the second is refused in src.
# Right: "a key is granted with limits: enforced from its first use". Or the grant is refused, and says that the key must be revoked.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"docs/a": "old\n", "src/b": "old\n"})


def lands_after(name, first, second, path):
    """None if the second grant is refused."""
    key = c.key(name, "--agent", *(second if CONTROL else first))
    if (
        not CONTROL
        and run(
            "key",
            "grant",
            json.loads(get(key))["public"],
            "--name",
            name,
            "--agent",
            *second,
            "--url",
            c.url(),
        )[0]
    ):
        return None
    copy = c.clone(name)
    put(f"{copy}/{path}", f"{name}\n")
    return run("land", "-m", "edit", cwd=copy)[0] == 0


narrowed = lands_after("narrowed", [], ["--read-only"], "docs/a")
widened = lands_after("widened", ["--write", "docs"], ["--write", "docs", "src"], "src/b")
verdict(
    narrowed is not True and widened is not False,
    f"the read-only key can land: {narrowed}; the key that may write src can land there: {widened}",
)
