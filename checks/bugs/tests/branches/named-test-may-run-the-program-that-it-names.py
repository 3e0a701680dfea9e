"""A queue is given `--test unit=ENV/bin/check`, for a virtual environment that is not on `PATH`.
Right: the test may run that, and the branch is merged. `CONTROL=1` uses `--as`."""

import lab
from single import *

serve()
fill({"src/a": "a\n"})
ada, bob, ci = ogv.connect(key=key("ada")), key("bob"), key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("fix"), ada.on("fix").land(ogv.create("src/b", "b\n"), message="Fix"), cli("--key", bob, "approve", "fix")
subprocess.run([sys.executable, "-m", "venv", "--without-pip", ROOT / "tools/env"], check=True)
check = ROOT / "tools/env/bin/check"
put(check, f"#!{check.with_name('python')}\nprint('all pass')\n"), check.chmod(0o755)
status, said = lab.run("--key", ci, "queue", "--once", *(("--as", "unit", "--", check) if CONTROL else ("--test", f"unit={check}")))
verdict(status != 0 and not CONTROL or [it["name"] for it in said["merged"]] == ["fix"], said)
