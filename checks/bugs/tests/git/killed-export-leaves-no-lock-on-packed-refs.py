"""An export to a repository with packed references is killed as it flushes its branch.
Wrong: `packed-refs.lock` stays, and stops every later export. Right: the next one clears it, but not one that is newer."""

from clusterlab import *

ada = Cluster(*ONE).as_default().client("ada")
export, packed = ("git", "export", "m.git"), ROOT / "m.git/packed-refs.lock"
killer = "strace", "-f", "-P", ROOT / "m.git/refs/heads/ogv.lock", "-e", "inject=fsync:signal=KILL"


def kill_an_export(path):
    git("m.git", "pack-refs", "--all"), ada.land(ogv.create(path, "line\n"), message="Add")
    execute(*export, prefix=killer)
    packed.exists() or unset("the export left no lock")


cli(*export), kill_an_export("a")
status, said = run(*export)
status == 0 or verdict(False, said)
kill_an_export("b"), os.utime(packed, (time.time() + 1,) * 2)
verdict(run(*export)[0] != 0 and packed.exists(), "a newer lock must stay")
