# Input: Git's history is imported. Ada edits `a` and deletes `gone`. An earlier, unrelated pack is lost, and `accept-loss --yes` saves all of that again.
# Git then edits both files, and that is imported. Without the fix: `gone` is back, and no conflict names it.
# Right: Git's edit of it is held, as it is with no loss (CONTROL=1), and after `bundle import`.
from storelab import *

server = Served()
server.start()
os.environ["OGV_URL"] = server.url
until(lambda: not run("key", "new", f"{ROOT}/ada.key", "--name", "ada")[0], 10) or unset("it did not start")
who = lambda name: ogv.connect(server.url, key=f"{ROOT}/{name}.key")
logs = lambda: set(glob.glob(f"{server.dir}/**/packs/*.log", recursive=True))


def log_to_damage():
    """A pack log that has only one unrelated new file."""
    server.kill()
    before = logs()
    server.start()
    who("ada").land(ogv.create("x", os.urandom(1000).hex()), message="to be damaged")
    server.kill()
    (log,) = logs() - before
    server.start()
    return log


def damage(log):
    time.sleep(11)  # The view commits.
    server.kill()
    flip(log, 500)
    server.start()
    until(lambda: server.admin("accept-loss")[1].get("lost"), 30) or unset("no loss was listed")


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
log = log_to_damage()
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
