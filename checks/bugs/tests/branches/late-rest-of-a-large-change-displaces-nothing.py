"""Bob drafts a change on a branch over HTTP, which is too large for one work. He posts its first operation at once.
Ada then takes the path of his last file. Five seconds later he posts the rest.
Wrong: his file takes the path, and hers is held. Right: hers stays, and the branch has all of his change or none.
CONTROL=1 posts the first operation late too, with the rest."""

# Known issue: If you post a large change to a branch in several HTTP calls, a late one pushes newer work into a conflict. Decide that conflict, and post a change in one call. [broken promise]

from desk import *

ada = up()
create(ada, {"f": "f\n"})
ada.start_branch("b")
bob, hers = Http(new_key("bob")), ada.on("b")
files = [{"path": f"vendor/{n}", "text": f"{n} {'/' * 99}\n" * 1000} for n in range(100)]
status, draft = bob("drafts", {"message": "Vendor", "create": [*files, {"path": "z", "text": "bob\n"}]}, branch="b")
need(status == 200 and len(draft["operations"]) > 1, "no draft of several operations")
signed = bob.sign(draft)
CONTROL or need(bob("operations", {"operations": [signed.pop(0)]})[0] == 200, "the first part was refused")
need("z" not in tree(hers), "his last file is in the first part")
for n in range(20):
    hers.land(hers.read("f").append(f"{n}\n"), message="Other")
need(not hers.land(ogv.create("z", "ada\n"), message="Ada").held, "Ada's file was held")
time.sleep(5)  # Work is late after two seconds.
status = bob("operations", {"operations": signed})[0]
now = tree(hers)
verdict(now["z"] == "ada\n" and (len(now), len(hers.conflicts())) in [(2, 0), (102, 1)], status, repr(now["z"]), len(now))
