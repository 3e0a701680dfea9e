"""Rules ask for `unit` in src and for `docs` in docs. Five branches change one, both or neither, and two fail a test each.
Wrong: the branch that needs both never leaves the queue. Right: the sound ones merge, each failure names its test, and a
test is told what has changed."""

from single import *

serve()
fill({"src/a": "a\n", "docs/a": "a\n", "old name": "a\n"})
ada, bob, ci = ogv.connect(key=key("ada")), key("bob"), key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci"), cli("protect", "docs", "--test", "docs", "--tester", "ci")
logs = ROOT / "logs"
tell = f'{{ echo "$OGV_TEST"; cat "$OGV_BRANCHES" ${{OGV_CHANGED:+"$OGV_CHANGED"}}; echo; }} >>{logs}/runs'
tests = "--test", f"unit={tell}; ! grep -r bad src", "--test", f"docs={tell}; ! grep -r bad docs"


def through_the_queue(**branches):
    for name, changes in branches.items():
        ada.start_branch(name), ada.on(name).land(*changes, message=name), cli("--key", bob, "approve", name)
    put(logs / "runs", "")
    said = cli("--key", ci, "queue", *tests, "--allow-write", logs, "--once")
    lines = (logs / "runs").read_text().splitlines()
    return said, [(test, told.split("\0")[:-1]) for test, told in zip(lines[::2], lines[1::2], strict=True)]


_, runs = through_the_queue(code=[ogv.create("src/b", "b\n")])
runs == [("unit", ["code", "src/b"])] or verdict(False, runs)
_, runs = through_the_queue(moved=[ada.read("old name").move("new name")])
runs == [(test, ["moved", "new name", "old name"]) for test in ("unit", "docs")] or verdict(False, runs)
said, runs = through_the_queue(
    broken=[ogv.create("src/c", "bad\n")],
    both=[ogv.create("src/d", "d\n"), ogv.create("docs/d", "d\n")],
    typo=[ogv.create("src/e", "e\n"), ogv.create("docs/e", "bad\n")],
)
merged, failed = [it["name"] for it in said["merged"]], {it["name"]: it["test"] for it in said["failed"]}
verdict(merged == ["both"] and failed == {"broken": "unit", "typo": "docs"} and ("unit", []) in runs, said, runs)
