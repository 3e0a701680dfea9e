"""A file has two like records, `[alpha]` and `[beta]`. Bob sets `admin = true` in alpha, and Ada swaps the records without having seen that. This is tried four ways:
Bob is on a branch and Ada on main; both are on the branch; Ada's branch is merged and then Bob lands on main; Bob edits after the swap, and that is picked onto a release line from before it.
Wrong: each time there is no conflict, and `admin = true` is in beta. Right: it is in alpha, or held, or the pick is refused.
`CONTROL=1` has both land on main, where Bob's edit is held."""

# Known issue: With branches or picks, an edit can end up in the wrong record, without a conflict, when someone else swaps two similar records. [wrong answer]

from clusterlab import *


def record(name):
    return f"[{name}]\nkind = server\nenabled = true\nadmin = false\nretries = 3\nlog = on\n\n"


def promote(file):
    line = file.text.splitlines().index("[alpha]") + 3
    return file.splice(line, line + 1, "admin = true\n")


def swap(repo, path):
    repo.land(repo.read(path).write(record("beta") + record("alpha")), message="Swap").held and unset("the swap is held")


def admins(repo, path):
    return [it.split()[0] for it in tree(repo)[path].split("\n\n") if "admin = true" in it]


c = Cluster(*ONE).as_default()
c.fill(dict.fromkeys(("plain", "follows", "both", "merged", "picked"), record("alpha") + record("beta")))
ada, bob, got = c.client("ada"), c.client("bob"), {}

edit = promote(bob.read("plain"))
swap(ada, "plain")
bob.land(edit, message="Promote alpha")
got["both on main"] = admins(ada, "plain")

if not CONTROL:
    bob.start_branch("follows")
    bob.on("follows").land(promote(bob.on("follows").read("follows")), message="Promote alpha")
    swap(ada, "follows")
    with contextlib.suppress(ogv.Error):
        bob.submit("follows")
    got["main swaps under the branch, which is then merged"] = admins(ada, "follows")

    bob.start_branch("both")
    edit = promote(bob.on("both").read("both"))
    ada.latest()
    swap(ada.on("both"), "both")
    bob.latest()
    bob.on("both").land(edit, message="Promote alpha")
    got["both on a branch"] = admins(ada.on("both"), "both")

    edit = promote(bob.read("merged"))
    ada.start_branch("merged")
    swap(ada.on("merged"), "merged")
    ada.submit("merged")
    bob.land(edit, message="Promote alpha")
    got["the swap is merged"] = admins(ada, "merged")

    ada.tag("v1")
    ada.start_branch("line", from_tag="v1")
    swap(ada, "picked")
    bob.latest()
    fix = bob.land(promote(bob.read("picked")), message="Promote alpha")
    with contextlib.suppress(ogv.Error):
        bob.on("line").pick(fix.op)
    got["a pick"] = admins(ada.on("line"), "picked")

verdict(all("[beta]" not in it for it in got.values()), *(f"\n{how}: the admin is {who}" for how, who in got.items()))
