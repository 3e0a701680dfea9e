"""Placement is `regional`, with regions 400 ms apart, and north is down. Bob, in east, lands an edit of the protected `src` by mistake.
He takes it back, and lands an edit of `docs`.
Wrong: the first land is kept as not confirmed, since north "may have taken this write before", though it was signed after north had
gone. So the second is not sent, and the copy can land nothing until north is back.
Right: the first is refused, and the second lands.
CONTROL=1 leaves north running."""

from desk import *

nodes = cluster_up("c", "--nodes", 9, "--placement", "regional", "--round-trips", "400,400,400", name="ada")
os.environ["OGV_URL"] = nodes[0]["url"]
ada = ogv.connect()
create(ada, {"src/a": "a\n", "docs/b": "b\n"})
cli("protect", "src")
if not CONTROL:
    kill_nodes(*(it for it in nodes if it["region"] == "north"))
    time.sleep(5)  # A seat may seal for 3 s after it was last heard.

for attempt in range(8):  # Not every client sends a second copy of a slow call.
    copy, _ = ROOT / f"copy{attempt}", new_key(f"bob{attempt}")
    cli("clone", nodes[0]["url"], copy, who=f"bob{attempt}")
    put(copy / "src/a", "mistake\n")
    first = run("land", "-m", "Mistake", "--timeout", 15, cwd=copy)
    first[0] or unset("the protected path has changed")
    put(copy / "src/a", "a\n"), put(copy / "docs/b", f"sound {attempt}\n")
    second = run("land", "-m", "Sound", "--timeout", 15, cwd=copy)
    second[0] and verdict(False, first, second)
verdict(True)
