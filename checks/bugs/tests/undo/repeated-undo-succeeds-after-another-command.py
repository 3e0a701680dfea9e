# Known issue: If an `undo` exits with status 75, and you run another undo before you repeat it, the repeat fails although the first try was saved. Check with `ogv log`. [wrong answer]
"""The answer to `ogv undo` is lost, so it exits with 75. Another script of that user undoes something else. Then the first is repeated.
Wrong: "nothing is left to undo". Right: "If its first try was saved after all, the second succeeds". With CONTROL=1 nothing comes between."""

from wires import *

admin = up()
first, other = (admin.land(ogv.create(name, "line\n"), message="Add").op for name in "ab")
relay, before = Relay(), admin.latest()
relay.between_steps(admin, relay.answers.clear)
shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)
status, answer = run("undo", first, "--timeout", "8", "--url", relay.url)
status == 75 and admin.latest() != before or unset(f"the undo gave {answer}")
CONTROL or cli("undo", other)
status, answer = run("undo", first)
verdict(status == 0, status, answer)
