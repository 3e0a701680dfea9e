"""A queue runs behind a proxy with a password. A branch's test prints its variables as it fails, as many scripts do.
Right: the record of the test, which every key reads, lacks the password. `CONTROL=1`: the test prints nothing."""

from desk import *

ada = up()
create(ada, {"src/check.sh": "true\n"})
new_key("ci", "--agent"), new_key("reader", "--agent", "--branches-only"), new_key("bob")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("fix")
on = ada.on("fix")
on.land(on.read("src/check.sh").write("exit 1\n" if CONTROL else "env | grep -i proxy; exit 1\n"), message="Fix")
cli("approve", "fix", who="bob")
proxy = {"HTTPS_PROXY": f"http://ci:Correct-Horse-42@{address()}"}  # The node is on this machine, so the proxy is not asked.
cli("--key", ROOT / "ci.key", "queue", "--once", "--as", "unit", "--", "sh", "src/check.sh", env=proxy)["failed"] or unset("no test failed")
tests = cli("branch", "fix", who="reader")["tests"]
verdict("Correct-Horse-42" not in json.dumps(tests), [it["message"] for it in tests])
