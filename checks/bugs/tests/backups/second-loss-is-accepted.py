# Input: a pack is lost to damage, and the admin accepts that. Later another is lost, and the admin does the same.
# Without the fix: "two nodes would have rescue KEY", and writes are refused for good. Right: the cluster goes on. CONTROL=1 leaves out the first loss.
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
    who("ada").land(ogv.create(os.urandom(4).hex(), os.urandom(1000).hex()), message="to be damaged")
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


if not CONTROL:
    damage(log_to_damage())
    server.admin("accept-loss", "--yes")[0] and unset("the first loss was not accepted")
damage(log_to_damage())
answers = [server.admin("accept-loss", how) for how in ("--yes", "--yes", "--reopen")]
write = run("key", "new", f"{ROOT}/new.key", "--name", "new", "--timeout", "10")
verdict(not write[0], *answers, "a write:", write, "a read:", run("ls", "--timeout", "5", who="ada"))
