"""Input: one node. `ogv submit fix` merges, but its answer is lost. The user sees that, and does not repeat it. The name
is used again, for work in a protected path that nobody has approved, and that is submitted.
Wrong: it exits with 0 and reports the old merge, with `held: false`. Nothing is merged. Only `left` names the work, as
having "landed meanwhile".
Right: it is refused, as the branch needs an approval.
CONTROL=1: the first answer arrives.
"""

from wires import *

admin = up()
admin.land(ogv.create("src/f", "old\n"), message="start")
cli("protect", "src")
admin.start_branch("fix")
admin.on("fix").land(ogv.create("first", "1\n"), message="first")
relay = Relay()
is_merged = lambda: admin.latest() and admin.branch("fix").status == "merged"
relay.before_answer = lambda _: not CONTROL and is_merged() and relay.answers.clear()
shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)
status, answer = run("submit", "fix", "--timeout", "8", "--url", relay.url)
if status != (0 if CONTROL else 75) or not is_merged():
    unset(f"the first submit gave {answer}")
cli("branch", "fix", "--new")
admin.latest()
admin.on("fix").land(ogv.create("src/second", "2\n"), message="second")
status, answer = run("submit", "fix")
verdict(status != 0, "submit gave", status, answer, "and the branch is", cli("branch", "fix")["status"])
