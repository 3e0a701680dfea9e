"""A wrapper keeps the key from the tests by opening its file and removing it: `exec 7<ci.key; rm ci.key`, and then
`ogv --key /dev/fd/7 queue`. The queue has no privileges. A branch's test reads its own descriptor 7.

Wrong: it gets the key. The queue shuts tests out of `/proc/PID/fd`, but hands each all the descriptors that it inherited.
Right: a test "cannot look into the queue's process", so it finds no key. CONTROL=1: the descriptor is 0.
"""

# Known issue: Tests get the file descriptors that the queue inherited, so they can read a key passed as `--key /dev/fd/7`. [security]

from single import *

serve()
fill({"a": "a\n"})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("b"), ada.on("b").land(ogv.create("src/a", "a\n"), message="Add"), cli("approve", "b")
fd, secret = 0 if CONTROL else 7, ci.read_text()
plain = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
wrapper = [*plain, "sh", "-c", f'exec {fd}<{ci}; rm {ci}; exec "$@"', "sh"]
test = f"(cat <&{fd}) > {ROOT}/got; true"
report = cli("--key", f"/dev/fd/{fd}", "queue", "--once", "--as", "unit", "--", "sh", "-c", test, prefix=wrapper)
report["merged"] or unset(report)
has_key = (ROOT / "got").read_text() == secret
verdict(not has_key, f"the test read the queue's key: {has_key}")
