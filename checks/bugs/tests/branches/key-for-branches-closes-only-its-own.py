"""A key that is only for branches closes another's branch, one that it shares, and its own from before a renewal.
Wrong: it gives up the work of others. Right: only its own branch is closed."""

from clusterlab import *

c = Cluster(*ONE)
os.environ["OGV_URL"] = c.url()
new_key("drafter", "--agent", "--branches-only", "--expires", "1h")
ada, drafter = c.client("ada"), c.client("drafter")
branches = {"others": [ada], "shared": [drafter, ada], "own": [drafter]}
for name, authors in branches.items():
    authors[0].start_branch(name)
    for number, author in enumerate(authors):
        author.latest(), author.on(name).land(ogv.create(f"{name}/{number}", "line\n"), message="Add")
renew_key("drafter", "--agent", "--branches-only")
got = {name: run("close", name, who="drafter")[1] for name in branches}
codes = [said.get("error", {}).get("code") for said in got.values()]
left = sorted(each["name"] for each in cli("branch")["branches"])
if codes != ["forbidden", "forbidden", None] or left != ["others", "shared"]:
    verdict(False, got, left)
status, said = run("close", "shared", who="ada")
verdict(not status, said)
