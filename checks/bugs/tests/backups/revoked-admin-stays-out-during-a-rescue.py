# Input: an unrelated pack is lost to damage. In a later, sound pack the admin Olga was revoked. The admin runs `accept-loss --yes` once, and Olga keeps trying `accept-loss --reopen`.
# Without the fix: Olga gets in, reads, and revokes the real admin. Right: she is refused throughout. CONTROL=1 revokes her before the pack that is lost.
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


as_olga = ("--key", f"{ROOT}/olga.key", "--timeout", "1")
cli("key", "new", f"{ROOT}/olga.key", "--name", "olga", "--admin")
who("ada").land(ogv.create("a", "text\n"), message="add")
CONTROL and cli("key", "revoke", "olga")
log = log_to_damage()
ada = who("ada")
for n in range(3000):
    ada.land(ogv.create(f"work/{n}", "x\n"), message="other work")
CONTROL or cli("key", "revoke", "olga")
damage(log)
until(lambda: "revoked_key" in str(run("cat", "a", *as_olga)), 10) or unset("she was not shut out before")
did, ended = [], threading.Event()


def keep_trying():
    while not ended.is_set() and not did:
        if not run("cluster", "accept-loss", "--reopen", *as_olga)[0]:
            did.extend(["reopened", run("cat", "a", *as_olga), run("key", "revoke", "admin", *as_olga)])


(thread := threading.Thread(target=keep_trying, daemon=True)).start()
answer = server.admin("accept-loss", "--yes")
ended.set(), thread.join(30)
verdict(not did, "Olga:", did, "The admin:", answer, "and again:", server.admin("accept-loss", "--yes"))
