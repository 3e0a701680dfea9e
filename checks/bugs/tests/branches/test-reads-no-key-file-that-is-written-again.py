"""While a test runs, the tester's key file is written again with the same key, by a rename, as configuration tools do.

Wrong: the test can then read the key, and its output goes into the failed test's record.
Right: it cannot.
CONTROL=1 leaves the file alone.
"""

from single import *

serve()
fill({"a": "a\n"})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
ada.start_branch("b"), ada.on("b").land(ogv.create("b", "b\n"), message="Add")
secret = json.loads(ci.read_text())["secret"]
TEST = 'touch "$1/signals/began"; until [ -e "$1/signals/go" ]; do sleep 0.1; done; cat "$1/ci.key"; exit 1'
command = OGV, "--key", ci, "test", "b", "--as", "unit", ALLOW_SIGNALS, "--", "sh", "-c", TEST, "sh", ROOT
tester = start(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
until((SIGNALS / "began").exists, 60) or unset("the test did not begin")
CONTROL or os.rename(shutil.copy(ci, ROOT / "new"), ci)
put(SIGNALS / "go", "")
said, shown = tester.communicate()[0], execute("branch", "b").stdout
verdict(secret not in said + shown, f"read: {secret in said}, in history: {secret in shown}")
