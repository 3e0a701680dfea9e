"""An agent that may only write on branches pushes, adds, amends, rebases, forces and deletes.
Right: the branch has just the last push, keeps its title and shows old approvals as outdated. Git's own guards hold."""

from pushing import *

ada = start({"f": numbers(9), "g": "g\n"})
bob, twin, on = Clone("bob", key=["--branches-only"]), Clone("twin", who="bob"), ada.on("fix")
bob("switch", "-qc", "fix"), bob.commit({"f": numbers(10), "new": "1\n"}, message="Fix it")
bob.push("-u", "fix"), ada.latest(), ada.approve("fix")
state = ada.branch("fix").state
expect("up-to-date" in bob("push"))
bob.push("HEAD:refs/branches/fix"), ada.latest()
expect(ada.branch("fix").state == state)

bob.commit({"new": "1\n2\n"}, message="More"), bob("push")
expect(tree(on) == {"f": numbers(10), "g": "g\n", "new": "1\n2\n"}, tree(on))
report = cli("branch", "fix")
expect(
    (report["title"], report["authors"], report["reviews"][0]["current"]) == ("Fix it", ["bob"], False),
    report,
)

bob.commit({"new": "3\n"}, "--amend")
bob.is_refused("fix", "(non-fast-forward)"), bob.push("--force-with-lease", "fix")
ada.land(ada.read("g").write("main\n"), message="Main"), export()
bob("pull", "--rebase", "origin", "main"), bob.push("--force", "fix")
expect(tree(on) == {"f": numbers(10), "g": "main\n", "new": "3\n"}, tree(on))

twin.commit({"twin": "twin\n"})
(
    twin.is_refused("HEAD:fix", "(non-fast-forward)"),
    twin.is_refused("--force-with-lease HEAD:fix", "(stale info)"),
)
twin.push("--force", "HEAD:fix")
bob.is_refused("--force-with-lease fix", "(stale info)"), bob.push("--force", "fix")

# A clash is saved, and the push says so.
ada.land(ada.read("f").write(numbers(9) + "ada\n"), message="Clash")
bob.commit({"new": "4\n"})
expect('conflict in "f"' in bob.push("fix"))
bob("reset", "-q", "--hard", "origin/main"), bob.push("--force", "fix")
expect(tree(on) == tree(ada) and open_branches() == ["fix"])

bob.push(":fix")
expect(open_branches() == [])
bob.commit({"again": "again\n"}), bob.push("fix"), ada.latest(), ada.submit("fix")
bob.push("fix")
verdict(tree(ada)["again"] == "again\n" and open_branches() == [], tree(ada))
