"""A push is killed before it has sent its work, and the user runs `git push --dry-run`.
Wrong: that sends the work. Right: the branch is as it was. CONTROL=1 runs `git status` in its place."""

from pushing import *

ada = start({"f": "f\n"})
is_kept = lambda clone: any(it.is_file() for it in (clone.dir / ".git/ogv").rglob("*"))
tried = 0
for number in range(1, 12):
    bob, name = Clone(f"bob{number}", who="bob"), f"fix{number}"
    ada.start_branch(name), bob.commit({"draft": f"not yet {number}\n"})
    if not bob.is_killed("fsync", number, f"HEAD:{name}"):
        break
    if is_kept(bob) and not until(lambda: "draft" in tree(ada.on(name)), 3):
        said = bob.run(*(("status",) if CONTROL else ("push", "--dry-run", "origin", f"HEAD:{name}")))
        "draft" in tree(ada.on(name)) and verdict(False, f"after a kill at sync {number}", said)
        tried += 1
need(tried, "no push was kept")
verdict(True, tried)
