"""A tree is exported to two repositories: one made with `--shared=all`, under the umask 077, as by a service whose
repository `git daemon` or a team reads; and one with `core.sharedRepository=0600`, under the umask 022.

Wrong: the packs take only the umask. In the first, the branch is readable but its objects are not, so for every other
user the repository is corrupt. In the second, all the files' text is in a pack that anybody may read.
Right: each new object file can be read by just those who can read one that Git writes there, as with 0.3.
CONTROL=1: each umask agrees with the setting.
"""

# Known issue: Exported packs ignore Git's `core.sharedRepository`, so they can be unreadable to intended users or readable by everyone. [security]

from single import *

serve()
fill({"a": "a\n"})
wrong = []
for setting, umask, agreeing in ("all", 0o077, 0o022), ("0600", 0o022, 0o077):
    repo = ROOT / f"{setting}.git"
    os.umask(agreeing if CONTROL else umask)
    git(ROOT, "init", "--bare", *["--shared=all"] * (setting == "all"), repo)
    setting == "all" or git(repo, "config", "core.sharedRepository", setting)
    readers = lambda: {it: it.stat().st_mode & 0o444 for it in repo.glob("objects/*/*")}
    git(repo, "hash-object", "-w", repo / "HEAD")
    (gits,) = readers().values()
    cli("git", "export", repo)
    wrong += [f"{setting}: {it.suffix} has {bits:o}, not {gits:o}" for it, bits in readers().items() if bits != gits]
verdict(not wrong, wrong)
