"""An export to a repository with packed references is killed between taking `packed-refs.lock` and its branch's lock.
Wrong: that lock stays, and every later export fails until someone removes it. Right: the next one goes on.
`CONTROL=1` does not kill it."""

# Known issue: A killed `git export` can leave `packed-refs.lock` behind, making later exports fail until someone removes it. [crash or hang, race]

from single import *

serve()
repo, export = ogv.connect(), ("git", "export", ROOT / "m.git")
killer = "strace", "-f", "-P", ROOT / "m.git/refs/heads/ogv.lock", "-e", "inject=open,openat:signal=KILL"
repo.land(ogv.create("a", "a\n"), message="Add")
cli(*export), git("m.git", "pack-refs", "--all")
repo.land(ogv.create("b", "b\n"), message="Add")
CONTROL or run(*export, prefix=killer).returncode in (-9, 137) or unset("the export was not killed")
again = [run(*export) for _ in range(3)]
verdict(again[-1].returncode == 0, [it.returncode for it in again], again[-1].stderr)
