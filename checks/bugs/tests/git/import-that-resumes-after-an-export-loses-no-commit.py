"""Git merges a branch, whose first commit adds a line. The import is killed within that merge.
A mirror into the same repository exports the half that came in. The import is then run again.
Wrong: it takes the mirror's copy of Git's own commit for an export that Git has squashed. It exits with 0, and the line
is neither in the tree nor in a conflict. Merging the mirror then deletes it in Git too.
Right: the tree is Git's. `CONTROL=1` starts the mirror only after the second import."""

# Known issue: UNWRITTEN import-that-resumes-after-an-export-loses-no-commit [lost work]

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


def names():
    repo.latest()
    return {it.path for it in repo.ls()}


def is_mirrored(path):
    return not subprocess.run(["git", "-C", G, "cat-file", "-e", f"ogv:{path}"], capture_output=True).returncode


def mirror():
    start([OGV, "git", "export", G, "--follow"], stdout=subprocess.DEVNULL)


commit({"app": numbers(8), "readme": "old\n"})
cli("git", "import", G)
git(G, "switch", "-qc", "topic")
commit({"app": numbers(8) + "check_password()\n", "auth": "def check_password(): ...\n"})
for n in range(5):  # These make the merge too large for one batch.
    commit({f"asset{n}": os.urandom(5 << 20)})
git(G, "switch", "-q", "main")
commit({"readme": "new\n"})
git(G, "merge", "-q", "--no-edit", "topic")

first = start([OGV, "git", "import", G], stdout=subprocess.DEVNULL)
until(lambda: "auth" in names(), 60, 0.001) or unset("nothing came in")
first.kill(), first.wait()
time.sleep(1)
run("git", "at", git(G, "rev-parse", "HEAD")).returncode or unset("the import ended before it was killed")
if not CONTROL:
    mirror()
    until(lambda: is_mirrored("app"), 60) or unset("the mirror wrote nothing")

said = cli("git", "import", G)
lacks = sorted(set(git(G, "ls-files").split()) - names())
has_line, conflicts = "check_password" in repo.read("app").text, len(repo.conflicts())
CONTROL and mirror()
repo.land(ogv.create("end", "x\n"), message="End")
until(lambda: is_mirrored("end"), 60) and git(G, "merge", "-q", "--no-edit", "ogv")
verdict(
    has_line and not lacks,
    f"the tree has the line: {has_line}; it lacks {lacks}; {conflicts} conflicts; squashed {said['squashed']};",
    f"after merging the mirror, Git has the line: {'check_password' in (G / 'app').read_text()}",
)
