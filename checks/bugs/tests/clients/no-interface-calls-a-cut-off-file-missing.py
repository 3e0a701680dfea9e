"""The west is cut off, and Ada lands a file in the east. Bob asks for it in the west, by Python, MCP and a search, and for her operation by HTTP.
Wrong: any says `not_found`, for good. Right: each error is retryable. After the heal, what is not there is `not_found` again."""

import warnings

import desk
from clusterlab import *

warnings.simplefilter("ignore")
confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
c.fill({"old": "old\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
c.admin("cut", "west")
until_apart(ada, bob)
op = ada.land(ogv.create("new", "new\n"), message="Add").op


def code_of(read):
    try:
        return read() and "found"
    except ogv.Error as error:
        return error.code


os.environ["OGV_HOME"] = str(ROOT / "bobs-home")
mcp = desk.Mcp("--url", c.url("west-1"), "--key", ROOT / "bob.key")
got = {
    "python": code_of(lambda: bob.read("new")),
    "missing_ok": code_of(lambda: bob.read_many(["old", "new"], missing_ok=True)),
    "python at": code_of(lambda: bob.at(op)),
    "mcp": "unavailable" if "unavailable (retryable)" in mcp("read", path="new") else "not_found",
    **{
        search: {75: "unavailable"}.get(execute(search, "new", "--url", c.url("west-1"), who="bob").returncode)
        for search in ("grep", "find")
    },
    "http": Http(c, "bob", "west-1")("list", at=op)["error"]["code"],
}
exact = code_of(lambda: bob.at(bob.token).read("new"))
c.admin("heal")
healed = until(lambda: code_of(lambda: bob.read("never")) == "not_found", 60)
verdict(set(got.values()) == {"unavailable"} and exact == "not_found" and healed, got, exact, healed)
