# Input: an early pack with one unrelated file is lost to damage. In later, sound packs Grace was made admin, the founder's key was revoked and deleted, and Ada landed work.
# Grace follows the manual: `accept-loss --yes`, and again. Without the fix: her key is unknown from then on, so Ada's work is gone for good, and the repository has no admin.
# Right: the later work is saved again, or the command is refused before it gives anything up. CONTROL=1 grants Grace before the pack that is lost.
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


as_grace = ("--key", f"{ROOT}/grace.key")
grant = lambda: cli("key", "new", f"{ROOT}/grace.key", "--name", "grace", "--admin")
CONTROL and grant()
log = log_to_damage()
CONTROL or grant()
cli("key", "revoke", "admin", *as_grace)
shutil.copy(ROOT / "grace.key", ROOT / "home/key.json")  # The founder has left.
for n in range(5):
    who("ada").land(ogv.create(f"work{n}", "x\n"), message="later work")
damage(log)
answers = [server.admin("accept-loss", "--yes", *as_grace) for _ in range(2)]
files = [it["path"] for it in cli("ls", "--key", f"{ROOT}/ada.key")["files"]]
verdict("work4" in files, f"the tree has {files};", answers, run("key", "list", *as_grace))
