"""`src` needs the test `unit`. While the queue tests the branches `first` and `second`, an admin runs `unit` on `first`, and it fails.
Wrong: `ogv branch first` says that it cannot be submitted, and the queue then merges it.
Right: it waits until it changes or is approved again, as it does if it is alone in the batch, or the last.
With CONTROL=1 it is the last."""

from desk import *

ada = up()
bob, _ = ogv.connect(key=new_key("bob")), new_key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci")
for name in ["second", "first"] if CONTROL else ["first", "second"]:
    bob.start_branch(name)
    bob.on(name).land(ogv.create(f"src/{name}", "x\n"), message="Add")
    ada.approve(name)
    time.sleep(0.003)
test = f"touch {SIGNALS}/began; until [ -e {SIGNALS}/go ]; do sleep 0.05; done"
command = "--key", ROOT / "ci.key", "queue", "--once", "--as", "unit", ALLOW_SIGNALS, "--", "sh", "-c", test
queue = spawn(OGV, *command, stdout=subprocess.PIPE, text=True)
need(until((SIGNALS / "began").exists, 60), "no test began")
run("test", "first", "--as", "unit", "--", "false")
need([it["kind"] for it in cli("branch", "first")["needs"]] == ["failed_test"], "the failure does not count")
put(SIGNALS / "go", "")
said = queue.communicate(timeout=90)[0]
verdict("src/first" not in tree(ada), said.splitlines())
