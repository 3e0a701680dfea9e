"""The helper is killed at its first write to a node, then at its second, and so on, and the push is repeated. That is done for
main, and for a branch whose earlier push gives way. Last, a push that was never sent is overtaken by one from another clone.
Wrong: an entry of a list is lost or doubled. Right: each is there once."""

import itertools

from pushing import *

ada = start({"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
bob, twin = Clone("bob"), Clone("twin", who="bob")


def add(entry):
    bob.commit({"NEWS": (bob.dir / "NEWS").read_text() + f"{entry}\n"})
    return (bob.dir / "NEWS").read_text()


for target, call in itertools.product(["main", "fix"], ["writev", "fsync"]):
    for number in itertools.count(1):
        wanted, was_killed = add(f"{target}-{call}-{number}"), bob.is_killed(call, number, f"HEAD:{target}")
        bob.push(f"HEAD:{target}")
        expect(tree(ada.on(target))["NEWS"] == wanted, target, call, number, tree(ada.on(target)))
        if target == "main":
            expect(open_branches() == [])
            export(), bob.start_over()
        if not was_killed:
            break
    need(number > 2, f"{call} killed too few pushes")

bob.push(":fix"), bob.start_over(), ada.start_branch("late")
wanted = add("late")
need(
    bob.is_killed("fsync", 2, "HEAD:late") and any(it.is_file() for it in (bob.dir / ".git/ogv").rglob("*")),
    "no push is kept",
)
twin("fetch", bob.dir), twin.push("FETCH_HEAD:refs/heads/late")
time.sleep(2.1)  # Only then is work late.
bob.push("origin/main:refs/heads/other")
verdict(tree(ada.on("late"))["NEWS"] == wanted, tree(ada.on("late")))
