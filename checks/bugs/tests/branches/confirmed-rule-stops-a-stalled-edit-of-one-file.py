"""Ada's edit of one file reaches east's disk just as east is cut off, and that node is then killed. An admin protects `src`, and
the node comes back.
Wrong: `src` changes after `protect` has succeeded, with no merge. Right: `protect` waits, or the edit stays out of the tree.
The admin's other commands work meanwhile. With CONTROL=1 Ada sends her edit only after the node is back."""

from lab import *

confine()
east, west, _ = cluster_up("c", "--nodes", 3)
os.environ["OGV_URL"] = west["url"]
admin = ogv.connect()
admin.land(ogv.create("src/pay", "reviewed\n"), message="Start")
ada = ogv.connect(east["url"], key=new_key("ada"), timeout=3)
edit = ada.read("src/pay").write("not reviewed\n")


def land():
    with contextlib.suppress(ogv.Error):
        ada.land(edit, message="Change")


cli("cluster", "cut", "c", "east")
CONTROL or land()
kill_nodes(east), cli("cluster", "heal", "c")
status, rule = run("protect", "src", "--timeout", 8)
run("tag", "meanwhile", "--timeout", 30)[0] == 0 or verdict(False, "the rule keeps back its admin's next command")
cluster_up("c"), becomes_ready("c", 60) or unset("east did not come back")
rule = cli("protect", "src", "--timeout", 90) if status else rule
then, now = admin.at(rule["token"]).read("src/pay").text, lambda: admin.at(admin.latest()).read("src/pay").text
verdict(not until(lambda: now() != then, 4), f"`protect` gave {status} with {then!r}, and now it is {now()!r}", admin.conflicts())
