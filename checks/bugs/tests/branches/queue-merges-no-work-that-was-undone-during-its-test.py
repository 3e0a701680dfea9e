"""Bob's branch in a protected path is approved. While the queue tests it, he undoes one of its two works, and so the approval lapses.
Wrong: when the test ends, the queue merges the old state, so main gets the work that he had taken back.
Right: main does not get it. `CONTROL=1` undoes it before the queue starts."""

# Known issue: The queue merges work that was undone on the branch while its test ran. [wrong answer]

from desk import *


def while_tested(act, *paths):
    """Runs a queue to its end. Its first test waits until `act` is done."""
    wait = f"touch {ROOT}/began; until [ -e {ROOT}/go ]; do sleep 0.05; done"
    options = ["--as", "unit", "--once", "--time-limit", 60, "--", "sh", "-c", wait]
    queue = spawn(OGV, "--key", ROOT / "ci.key", "queue", *paths, *options, stdout=subprocess.PIPE, text=True)
    need(until((ROOT / "began").exists, 60), "no test began")
    act()
    put("go", "")
    return queue.communicate(timeout=90)[0]


ada = up()
create(ada, {"db/001.sql": "create table users;\n"})
bob, _ = ogv.connect(key=new_key("bob")), new_key("ci", "--agent")
cli("protect", "db", "--test", "unit", "--tester", "ci")
bob.start_branch("tidy")
bob.on("tidy").land(ogv.create("db/002.sql", "create index by_name;\n"), message="Add an index")
drop = bob.on("tidy").land(ogv.create("db/003.sql", "drop table users;\n"), message="Drop the table")
cli("approve", "tidy")


def take_back():
    cli("undo", drop.op, "--branch", "tidy", who="bob")
    need("approval" in [it["kind"] for it in cli("branch", "tidy")["needs"]], "the approval has not lapsed")


if CONTROL:
    take_back()
    said = cli("--key", ROOT / "ci.key", "queue", "--as", "unit", "--once", "--", "true")
else:
    said = while_tested(take_back)
verdict("db/003.sql" not in tree(ada), said, sorted(tree(ada)))
