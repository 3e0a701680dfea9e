"""Bob signs a change on a branch that is too large for one work. Ada then takes the path of its last file. He sends it late.
Wrong: his file takes the path, and hers is held. Right: hers stays, and the branch has all of his change or none."""

from desk import *

ada = up()
create(ada, {"f": "f\n"})
ada.start_branch("b")
his, hers = agent(ada, "bob").on("b"), ada.on("b")
files = (ogv.create(f"vendor/{n}", f"{n} {'/' * 99}\n" * 1000) for n in range(100))
signed = his.sign(*files, ogv.create("z", "bob\n"), message="Vendor")
for n in range(20):
    hers.land(hers.read("f").append(f"{n}\n"), message="Other")
hers.land(ogv.create("z", "ada\n"), message="Ada")
time.sleep(2.1)
with contextlib.suppress(ogv.Error):
    his.send(signed)
now = tree(hers)
verdict(now["z"] == "ada\n" and (len(now), len(hers.conflicts())) in [(2, 0), (102, 1)], now["z"], len(now))
