# Input: Git's history is imported. Ada edits `a` and deletes `gone`. An earlier, unrelated pack is lost, and `accept-loss --yes` saves all of that again.
# Git then edits both files, and that is imported. Without the fix: `gone` is back, and no conflict names it.
# Right: Git's edit of it is held, as it is with no loss (CONTROL=1), and after `bundle import`.
from rescue import *

serve("ada")


def git(*args):
    named = ["git", "-c", "user.name=Grace", "-c", "user.email=g@example.net"]
    done = subprocess.run([*named, *args], cwd=ROOT / "g", capture_output=True, text=True)
    done.returncode and unset(done.stderr)
    return done.stdout.strip()


def commit(path, text):
    (ROOT / "g" / path).write_text(text)
    git("add", "-A"), git("commit", "-m", path)


def state():
    repo = who("ada")
    repo = repo.at(repo.latest())
    files = {it.path: it.text for it in repo.checkout() if it.path != "x"}
    return files, sorted((it.path, it.kind) for it in repo.conflicts())


(ROOT / "g").mkdir()
git("init", "-b", "main")
commit("a", "1\n2\n3\n4\n5\n6\n")
commit("gone", "old\n")
log = log_of(land_unrelated)
cli("git", "import", "g")
ada = who("ada")
ada.land(ada.read("a").splice(0, 1, "ada\n"), message="edit")
ada.land(ada.read("gone").delete(), message="delete")
before = state()
if not CONTROL:
    damage(log)
    status, answer = server.admin("accept-loss", "--yes")
    (status or answer["given_up"] or state() != before) and unset(f"the rescue did not work: {answer}")
commit("a", "from git\n2\n3\n4\n5\nalso from git\n")
commit("gone", "edited in git\n")
say(run("git", "import", "g"))
files, conflicts = state()
verdict(files == before[0] and ("a", "content") in conflicts, files, conflicts)
