"""Input: `global` placement on two regions of two nodes, with the default `--outlive region`. East has two seats, and west a seat and a copy.
While west's seat is down, a change with `if_unchanged` lands, which west's copy confirms. East is destroyed.
West's seat and east's empty machines are started, while the copy is frozen for a while.
Wrong: every seat is `ready` without the change. `cat` gives the old text with no warning, `bundle export` writes a backup without it,
and a second change on the same condition lands too. Once the copy wakes, one of the two is out of the tree.
Right: until the copy is heard, reads warn or fail, and the backup and the rival fail retryably. Or they have the change.
CONTROL=1 does not freeze the copy.
"""

from storelab import *

EAST = ("east-1", "east-2")
c = Cluster(each=2, regions=("east", "west"))
os.environ["OGV_URL"] = c.url()
c.status().get("west-2", {"group": 0})["group"] is None or unset("west-2 has a seat")
ada = c.client("ada")
c.key("bob")
create_apart(ada, {"a": "old\n", "b": "old\n"})
start = ada.latest()
ogv.connect(c.url("west-1")).at(start).read("a")
time.sleep(3)


def change(client, text):
    files = client.at(start).read_many(["a", "b"])
    try:
        got = client.land(*(it.write(text) for it in files), message=text, if_unchanged=start)
    except ogv.Error:
        return False
    return got.saved and got.held is False


c.kill("west-1")
change(ada, "ada\n") or unset("the first change did not land")
c.kill(*EAST)
for node in EAST:
    shutil.rmtree(c.data(node))
CONTROL or c.signal(signal.SIGSTOP, "west-2")
c.start("west-1", *EAST)
c.wait_ready("west-1", *EAST, seconds=20)  # A fix may keep them from being ready.
time.sleep(5)  # All that is within reach has been copied back.

wrong = []
read = execute("cat", "a", "--timeout", "10")
if read.stdout == "old\n" and "warning" not in read.stderr:
    wrong.append("cat gave the old text with no warning")
backup = run("bundle", "export", ROOT / "backup", "--timeout", "10")[0] == 0
if backup and cli("replay", ROOT / "backup")["tree"] == cli("digest", "--at", start)["tree"]:
    wrong.append("the backup lacks the change")
with contextlib.suppress(ogv.Error):
    if change(c.client("bob", timeout=10), "bob\n"):
        wrong.append("a second change landed on the same condition")

c.signal(signal.SIGCONT, "west-2")
c.wait_ready() or unset("the cluster did not recover")
ada.latest()
end = [it.text for it in ada.read_many(["a", "b"])], [it.kind for it in ada.conflicts()]
verdict(not wrong and end[0] == ["ada\n"] * 2, wrong, "and at the end:", end)
