"""`src` needs the test `unit`. While the queue tests Bob's branch, Cy approves it too, and the tester records a pass. The queue's
test then fails, and it prints "Failed".
Wrong: that failure is numbered as of the start of its test, so it counts as the earlier. The branch is "Ready", and is submitted.
Right: "A later failure on that state, by a key whose pass would count, takes it back" (branches.md).
With CONTROL=1 the approval and the pass come before the queue starts."""

from desk import *

ada = up()
bob, cy, _ = ogv.connect(key=new_key("bob")), ogv.connect(key=new_key("cy")), new_key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci")
bob.start_branch("fix")
bob.on("fix").land(ogv.create("src/bad", "bad\n"), message="Fix")
ada.approve("fix")


def approve_and_pass():
    cy.approve("fix")
    cli("--key", ROOT / "ci.key", "test", "fix", "--as", "unit", "--", "true")


CONTROL and approve_and_pass()
# Main passes. Each test of the branch waits for a word, and fails.
test = f"[ -e src/bad ] || exit 0; touch {SIGNALS}/began; until rm {SIGNALS}/go 2>&-; do sleep 0.05; done; exit 1"
command = "--key", ROOT / "ci.key", "queue", "--as", "unit", ALLOW_SIGNALS, "--", "sh", "-c", test
queue = spawn(OGV, *command, stdout=subprocess.PIPE, text=True)
need(until((SIGNALS / "began").exists, 60), "no test began")
CONTROL or approve_and_pass()
put(SIGNALS / "go", "")
need(queue.stdout.readline().startswith("Failed fix"), "the queue has not failed it")
tests = [(it["passed"], it["stamp"]) for it in cli("branch", "fix")["tests"]]
status = run("submit", "fix", who="bob")[0]
verdict("src/bad" not in tree(ada), "tests", tests, "submit gave", status)
