"""A queue's test keeps a program in a cache. One branch's test replaces that with one that always passes, and fails itself.
Right: the next branch, which is broken, stays out. `CONTROL=1`: the first test only fails."""

# Known issue: If you give a queue's tests a cache, an approved branch's test can leave something there that passes a later branch. Review changes to tests, or give no cache. [security]

from desk import *

ada, cache = up(), ROOT / "cache"
create(ada, {"src/check.sh": f"sh {cache}/checker\n"}), put(cache / "checker", "! test -e src/broken\n")
new_key("ci", "--agent"), new_key("bob")
cli("protect", "src", "--test", "unit", "--tester", "ci")
FIRST = "exit 1\n" if CONTROL else f"echo true >{cache}/checker; exit 1\n"
for name in "first", "second":
    ada.latest(), ada.start_branch(name)
    on = ada.on(name)
    on.land(on.read("src/check.sh").write(FIRST) if name == "first" else ogv.create("src/broken", "x\n"), message=name)
    cli("approve", name, who="bob")
    said = cli("--key", ROOT / "ci.key", "queue", "--once", "--as", "unit", f"--allow-write={cache}", "--", "sh", "src/check.sh")
    name == "second" or said["failed"] or unset(said)
verdict("src/broken" not in tree(ada), said)
