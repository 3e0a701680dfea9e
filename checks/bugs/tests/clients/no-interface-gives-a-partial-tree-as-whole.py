"""The west is cut off, and Ada lands a file in the east. Bob lists, searches and checks out the tree in the west, and asks HTTP for her file.
Wrong: he gets only the old file, or 404. Right: each is refused retryably, but not at a token. After the heal he gets both files."""

import warnings

from clusterlab import *

warnings.simplefilter("ignore")
confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
c.fill({"old.txt": "text\n"})
ada, bob, http = c.client("ada"), c.client("bob", "west-1"), Http(c, "bob", "west-1")
c.admin("cut", "west")
until_apart(ada, bob)
ada.land(ogv.create("new.txt", "text\n"), message="Add")
os.environ["OGV_HOME"] = str(ROOT / "bobs-home")


def by_python(read):
    try:
        return len(read())
    except ogv.Error as error:
        return error.code


def by_command(*args):
    done = execute(*args, "--url", c.url("west-1"), who="bob")
    return "unavailable" if done.returncode == 75 else len(done.stdout.splitlines())


def by_http(call, **query):
    answer = http(call, **query)
    return answer["error"]["code"] if "error" in answer else len(answer["items"])


def counts(at=None):
    repo, option, query = (bob.at(at), ("--at", "now"), {"at": at}) if at else (bob, (), {})
    reads = (repo.ls, repo.checkout, lambda: repo.grep("text"), lambda: repo.find("txt"))
    commands = (("ls",), ("grep", "text"), ("find", "txt"))
    return [
        *map(by_python, reads),
        *(by_command(*command, *option) for command in commands),
        by_http("list", **query),
        by_http("search", pattern="text", **query),
    ]


refused, in_reach = [*counts(), by_http("file", path="new.txt")], counts(bob.token)
final = by_http("file", path="new.txt", at=bob.token)
c.admin("heal")
healed = until(lambda: set(counts()) == {2} and by_http("file", path="never") == "not_found", 60)
right = set(refused) == {"unavailable"} and set(in_reach) == {1} and final == "not_found" and healed
verdict(right, refused, in_reach, final, healed)
