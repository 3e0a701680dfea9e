"""The west is cut off, and Ada lands a file in the east. Bob lists in the west, with `--after` and in a session from before the cut.
Wrong: he gets only the old file, or "not found", with no warning. Right: lists of files are refused retryably, and other lists warn."""

import warnings

from clusterlab import *

warnings.simplefilter("ignore")
confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
c.fill({"old.txt": "text\n"})
ada, bob, http = c.client("ada"), c.client("bob", "west-1"), Http(c, "bob", "west-1")
sessions = [ogv.connect(c.url("west-1")) for _ in range(4)]
token = bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
ada.land(ogv.create("new.txt", "text\n"), message="Add")
os.environ["OGV_HOME"] = str(ROOT / "bobs-home")


def by_python(read, repo):
    try:
        return len(read(repo))
    except ogv.Error as error:
        return error.code


def by_command(*args):
    done = execute(*args, "--after", token, "--url", c.url("west-1"), who="bob")
    if done.returncode == 75:
        return "unavailable"
    return "warned" if "warning" in done.stderr else len(done.stdout.splitlines())


def by_http(call, **query):
    answer = http(call, after=token, **query)
    return answer["error"]["code"] if "error" in answer else len(answer["items"])


def counts():
    reads = (lambda it: it.ls(), lambda it: it.checkout(), lambda it: it.grep("text"), lambda it: it.find("txt"))
    return [
        *map(by_python, reads, sessions),
        *(by_command(*command) for command in (("ls",), ("grep", "text"), ("find", "txt"))),
        by_http("list"),
        by_http("search", pattern="text"),
    ]


refused = [*counts(), by_command("cat", "new.txt")]
warned = [by_command(*command) for command in (("log",), ("conflicts",), ("cat", "old.txt"))]
c.admin("heal")
healed = until(lambda: set(counts()) == {2}, 60)
verdict(set(refused) == {"unavailable"} and set(warned) == {"warned"} and healed, refused, warned, healed)
