"""Ada lands on a branch: an edit of `a`, and an entry of the list LOG. Her node writes that to its disk and crashes, so the
land is kept. Bob changes the same line of `a`. Ada's next land sends hers again to another node.
Wrong: it is refused for good, with "nothing is saved ... land it again", so the copy forgets it, and she lands again.
The node restarts, and the refused land is saved after all. Her entry is in LOG twice, in no conflict.
Right: however she is answered, her entry is there once.
CONTROL=1 has Bob change another file, so that the kept land is taken."""

from clusterlab import *

c = Cluster("--round-trips", "500,500,500")
c.import_files({".ogvrules": "LOG=all\n", "LOG": "old\n", "a": "old\n", "b": "old\n"})
ada, bob = c.clone("ada"), c.clone("bob", node="west-1")
cli("switch", "f", "--new", *PATIENT, cwd=ada), cli("switch", "f", *PATIENT, cwd=bob)

put(f"{ada}/a", "ada\n"), put(f"{ada}/LOG", "old\nada\n")
size = lambda node: sum(len(it.read_bytes().rstrip(b"\0")) for it in Path(c.data(node)).glob("packs/*.log"))
until(lambda: len(set(map(size, c.nodes))) == 1, 60) or unset("the nodes are not level")
before = size("east-1")
has_it = lambda node: size(node) > before
land = spawn(OGV, "land", "-m", "First", *PATIENT, cwd=ada)
first = until(lambda: next(filter(has_it, c.nodes), None), 60, 0.001) or unset("no node has the land")
land.kill(), c.kill(first), land.wait()
others = [node for node in c.nodes if node != first]
any(map(has_it, others)) and unset("the land has left its node")

there = "--url", c.url(others[0]), *PATIENT
for path in "b", "c" if CONTROL else "a":
    put(f"{bob}/{path}", "bob\n")
    cli("land", "-m", "Bob", *there, cwd=bob)["held"] and unset("Bob's land is held")
time.sleep(2.5)
status, told = run("land", "-m", "Again", *there, cwd=ada)
status in (0, 75) or run("land", "-m", "Again", *there, cwd=ada)

c.up()
becomes_ready(c.dir, 90) or unset("the node did not come back")
run("sync", *PATIENT, cwd=ada)
log = cli("cat", "LOG", *PATIENT, cwd=bob)["text"]
verdict(log == "old\nada\n", f"she was told {told.get('error', 'that it is saved')}, and LOG is {log!r}")
