"""A commit with an entry and its child are pushed to main at the same time.
Wrong: main gets the entry twice. Right: at most once, and once if either push succeeds. CONTROL=1 pushes one after the other."""

from pushing import *

ada = start({"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
bob = Clone("bob")
for attempt in range(10):
    export(), bob.start_over()
    entry = f"entry-{attempt}"
    tips = bob.commit({"NEWS": (bob.dir / "NEWS").read_text() + f"{entry}\n"}), bob.commit({f"f{attempt}": "x\n"})
    pushes = []
    for tip in tips:
        pushes.append(bob.start("push", "origin", f"{tip}:refs/heads/main"))
        CONTROL and pushes[-1].wait()
    said = [(it.communicate(timeout=100)[0].splitlines()[0], it.returncode) for it in pushes]
    count = tree(ada)["NEWS"].split().count(entry)
    if count > 1 or (count == 0 and any(status == 0 for _, status in said)):
        verdict(False, f"main has {entry} {count} times:", said)
verdict(True)
