"""Bob edits, moves, deletes, reverts, amends, merges and rebases at random, and pushes each step to one branch, while main changes.
Right: the branch has his tree after each push, with no conflict, and main has it after the merge. A plain push closes no
work. A file that he has reverted keeps its authors. SEED chooses another run, and STEPS its length."""

import random

from pushing import *

dice, STEPS = random.Random(int(os.environ.get("SEED", 1))), int(os.environ.get("STEPS", 60))
ada = start({f"{folder}/{name}": numbers(9).replace("<", f"<{folder}{name}") for folder in "ab" for name in "xyz"} | {"m": "0\n"})
bob = Clone("bob")
works = lambda: {it.op for it in ada.on("fix").log(limit=1000)}


def change(step):
    path = dice.choice([it for it in bob("ls-files").split() if it != "m"] or [None])
    act = dice.choice(["edit"] * 3 + ["add", "add", "move", "folder", "delete", "mode", "restore", "none"]) if path else "add"
    if act == "edit":
        lines = (bob.dir / path).read_text().splitlines(True)
        at = dice.randint(0, len(lines))
        lines[at : at + dice.randint(0, 1)] = [f"bob-{step}\n"]
        put(bob.dir / path, "".join(lines))
    elif act == "add":
        put(bob.dir / f"{dice.choice('abc')}/n{step}", numbers(4).replace("<", f"<{step}-"))
    elif act == "move":
        (bob.dir / (folder := dice.choice("abc"))).mkdir(exist_ok=True), bob("mv", path, f"{folder}/r{step}")
    elif act == "folder":
        free = [it for it in "abcdefgh" if not (bob.dir / it).exists()] or [f"d{step}"]
        bob("mv", path.split("/")[0], dice.choice(free))
    elif act == "delete":
        bob("rm", "-qf", path)
    elif act == "mode":
        (bob.dir / path).chmod((bob.dir / path).stat().st_mode ^ 0o111)
    elif act == "restore":
        bob("checkout", "origin/main", "--", f"{dice.choice('ab')}/{dice.choice('xyz')}")
    bob("add", "-A")


def has_his_tree(repo):
    repo.latest()
    paths = bob("ls-files").split()
    wanted = {it: ((bob.dir / it).read_bytes(), os.access(bob.dir / it, os.X_OK)) for it in paths}
    return {it.path: (it.data, it.mode == "executable") for it in repo.checkout()} == wanted


old = (bob.dir / "a/x").read_text()
bob.commit({"a/x": old.replace("<ax4>", "bob"), "new": "1\n"}), bob.push("HEAD:fix")
bob.commit({"a/x": old}), bob.push("HEAD:fix")
expect({it["author"] for it in cli("blame", "a/x", "--branch", "fix")["lines"]} == {"ada"})
bob("rm", "-q", "new"), bob.commit({}), bob.push("HEAD:fix")

for step in range(STEPS):
    act, before = dice.choice(["commit"] * 8 + ["revert", "amend", "merge", "merge", "rebase"]), works()
    if act in ("merge", "rebase"):
        ada.land(ada.read("m").append(f"{step}\n"), message="Main"), export(), bob("fetch", "-q")
        bob(act, "-q", "origin/main")
    elif act == "revert" and bob("rev-list", "--no-merges", "HEAD^!", "^origin/main"):
        bob("revert", "-n", "HEAD"), bob("commit", "-qm", "Revert", "--allow-empty")
    else:
        for _ in range(dice.randint(1, 2)):
            change(f"{step}.{_}")
        is_own = bob("rev-list", "--no-merges", "HEAD^!", "^origin/main")
        bob("commit", "-qm", f"Step {step}", "--allow-empty", *["--amend"] * bool(act == "amend" and is_own))
    said = bob.push(*["--force-with-lease"] * (act in ("amend", "rebase")), "HEAD:fix")
    expect(has_his_tree(ada.on("fix")) and "conflict" not in said, step, act, said, tree(ada.on("fix")), bob("ls-files"))
    expect(not cli("branch", "fix")["needs"], step, act, cli("branch", "fix"))
    expect(act in ("amend", "rebase") or before <= works(), step, act)
bob.commit({"last": "1\n"}), bob.push("HEAD:fix"), cli("submit", "fix")
verdict(has_his_tree(ada))
