"""Bob drafts a change on a branch over HTTP, which is too large for one work. Ada then takes the path of its last file.
He posts it late, one operation in each call.
Wrong: his file takes the path, or only part of his change is saved. Right: hers stays, and the branch has all of his change or none.
`CONTROL=1` posts it in one call."""

from desk import *

ada = up()
create(ada, {"f": "f\n"})
ada.start_branch("b")
bob, hers = Http(new_key("bob")), ada.on("b")
files = [{"path": f"vendor/{n}", "text": f"{n} {'/' * 99}\n" * 1000} for n in range(100)]
status, draft = bob("drafts", {"message": "Vendor", "create": [*files, {"path": "z", "text": "bob\n"}]}, branch="b")
need(status == 200 and len(draft["operations"]) > 1, "no draft of several operations")
signed = bob.sign(draft)
for n in range(20):
    hers.land(hers.read("f").append(f"{n}\n"), message="Other")
hers.land(ogv.create("z", "ada\n"), message="Ada")
time.sleep(2.1)  # Work is late after two seconds.
calls = [signed] if CONTROL else [[it] for it in signed]
statuses = [bob("operations", {"operations": call})[0] for call in calls]
now = tree(hers)
verdict(now["z"] == "ada\n" and (len(now), len(hers.conflicts())) in [(2, 0), (102, 1)], statuses, repr(now["z"]), len(now))
