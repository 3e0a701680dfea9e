# Known issue: If you keep a branch's side of a generated file, it reverts changes on main that the conflict did not show. Generate the file again, and decide with `--file`. [lost work]
"""Harm: lost work. Promise: a decision "changes only what its author was shown", and "text is in the tree or an open conflict until a decision
that showed it removes it" (conflicts.md). On a branch, "each author of the contested lines in the tree is a contender" (branches.md).
Steps: `*.lock=whole`. A branch changes the first line of a lock file. On main, Ann and then Cy each change another line of it. Dee lists the
branch's conflict, keeps the branch's side, and submits.
Wrong: the listing has Cy with no lines at all, and nothing of Ann. The keep takes back both, and so does the merge on main.
Right: the listing shows each line that the keep removes, and its author, or the keep is refused.
CONTROL=1: the two change lines next to the branch's.
Cause: `Contest::rivals` (`repo/src/branch/conflicts.rs`) shows only the stretches that touch the held edit's, also in a generated file,
where a keep replaces the whole file."""

from story import *

ann, bob, cy, dee = start(["ann", "bob", "cy", "dee"])
admin().land(ogv.create(".ogvrules", "*.lock=whole\n"), message="Rules")
for who in (ann, bob, cy):  # A client's rules may be a minute old.
    who.repo = ogv.connect(key=who.key)
pins = lambda **new: [f"{name}={new.get(name, 1)}\n" for name in "abcdefghijklmnop"]
admin().land(ogv.create("x.lock", "".join(pins())), message="Start")
admin().start_branch("work")
on = lambda who: who.repo.latest() and who.repo.on("work")
on(bob).land(on(bob).read("x.lock").write("".join(pins(a=2))), message="Raise a")
first, second = "bc" if CONTROL else "hp"
ann.land(read("x.lock").write("".join(pins(**{first: 7}))))
cy.land(read("x.lock").write("".join(pins(**{first: 7, second: 9}))))

listing = execute("conflicts", "--branch", "work", who="dee").stdout
print(listing)
[conflict] = on(dee).conflicts()
result = dee.run("decide", conflict.id, "--keep", "bob", "--branch", "work")
"error" in result or dee.run("submit", "work")
gone = [(who, line) for who, line in [("ann", f"{first}=7"), ("cy", f"{second}=9")] if line not in text("x.lock")]
unseen = [(who, line) for who, line in gone if line not in listing or f" {who} " not in listing]
lab.verdict(not unseen, "gone from main, and never shown:", unseen)
