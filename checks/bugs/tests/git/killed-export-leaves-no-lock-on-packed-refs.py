"""An export to a repository with packed references is killed as it flushes its branch.
Wrong: `packed-refs.lock` stays, and stops every later export. Right: the next one goes on, and leaves no lock but someone else's."""

from clusterlab import *

ada = Cluster(*ONE).as_default().client("ada")
export, packed, lock = ("git", "export", "m.git"), ROOT / "m.git/packed-refs.lock", ROOT / "m.git/refs/heads/ogv.lock"
killer = "strace", "-f", "-P", lock, "-e", "inject=fsync:signal=KILL"


def kill_an_export(path):
    git("m.git", "pack-refs", "--all"), ada.land(ogv.create(path, "line\n"), message="Add")
    execute(*export, prefix=killer)
    lock.exists() or unset("the export left no lock")


cli(*export), kill_an_export("a")
status, said = run(*export)
(status == 0 and not packed.exists() and not lock.exists()) or verdict(False, said)
kill_an_export("b"), packed.touch()
verdict(run(*export)[0] == 0 and packed.exists() and not lock.exists(), "someone else's lock must stay")
