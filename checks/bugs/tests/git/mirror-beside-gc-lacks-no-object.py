"""A mirror's repository once had a Git branch with the file `lib.txt`. That branch was deleted, and a `git gc` of a month
ago put its objects in a pack of unreachable ones. Now the next plain `git gc` runs, and meanwhile Ada lands the same
file in ogv, and the mirror commits it. (A hook that prints nothing makes the gc as slow as it is on a large repository.)

Wrong: the mirror finds the blob in that pack and does not write it, and the gc then drops it as unreachable and old. The
branch lacks an object for good: it cannot be cloned or pushed, and neither later rounds nor a new export mend it.
Right: the branch is whole, as it is when Git itself commits that file at the same moment, which this script also does.
CONTROL=1: Ada lands just before the gc starts.
"""

# Known issue: UNWRITTEN mirror-beside-gc-lacks-no-object [lost work, race]

from single import *

serve()
fill({"a": "a\n"})
OURS, GITS = numbers(50), numbers(60)
mirror = start([OGV, "git", "export", ROOT / "m.git", "--follow"], stdout=subprocess.DEVNULL)


def attempt(*args, **more):
    return subprocess.run(["git", "-C", ROOT / "m.git", *args], capture_output=True, text=True, **more)


def commit_in_git(branch, **files):
    blob = lambda text: attempt("hash-object", "-w", "--stdin", input=text).stdout.strip()
    rows = "".join(f"100644 blob {blob(text)}\t{name}\n" for name, text in files.items())
    tree = attempt("mktree", input=rows).stdout.strip()
    git("m.git", "branch", branch, git("m.git", "commit-tree", tree, "-m", branch))


def land(path, text):
    ada.land(ogv.create(path, text), message="Add")
    until(lambda: path in attempt("ls-tree", "ogv").stdout, 60) or unset(f"{path} was not mirrored")


until(lambda: (ROOT / "m.git").exists() and attempt("show", "ogv:a").stdout, 60) or unset("no mirror")
ada = ogv.connect(key=key("ada"))
commit_in_git("proposal", ours=OURS, gits=GITS)
git("m.git", "branch", "-D", "proposal")
month_ago = time.time() - 30 * 86400
age = lambda pattern: [os.utime(it, (month_ago,) * 2) for it in (ROOT / "m.git/objects").glob(pattern)]
age("??/*")
git("m.git", "gc", "--cruft", "--prune=2.months.ago")
age("pack/pack-*")

CONTROL and land("lib.txt", OURS)
pause = f"touch {ROOT}/paused; for _ in $(seq 900); do test -e {ROOT}/go && break; sleep 0.1; done"
gc = start(["git", "-C", ROOT / "m.git", "-c", f"gc.recentObjectsHook={pause}", "gc", "--cruft", "-q"])
until((ROOT / "paused").exists, 30) or unset("this Git has no gc.recentObjectsHook")
CONTROL or land("lib.txt", OURS)
commit_in_git("again", gits=GITS)
put("go", "")
gc_status = gc.wait(60)
attempt("show", "again:gits").stdout == GITS or unset("Git's own commit did not outlast the gc")

land("later.txt", "later\n")
mirror.kill(), mirror.wait()
run("git", "export", ROOT / "m.git")
cloned = attempt("clone", "-q", "--no-local", "--single-branch", "-b", "ogv", ".", ROOT / "clone")
verdict(
    cloned.returncode == 0 and (ROOT / "clone/lib.txt").read_text() == OURS,
    f"gc exited with {gc_status}; clone: {cloned.stderr.strip()!r}; fsck: {attempt('fsck').stdout.strip()!r}",
)
