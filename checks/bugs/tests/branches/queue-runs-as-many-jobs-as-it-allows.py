"""300 sound branches are approved. A queue runs with the most jobs that it allows, under the usual limit of 1,024 open
files. Its test takes a while, and passes.

Wrong: the queue runs out of files, and ends with that error. Nothing is merged.
Right: all are merged. CONTROL=1: the limit is 8,192.
"""

# Known issue: At its maximum job count, the queue can exceed the usual limit of 1,024 open files and exit without merging anything. [crash or hang]

from single import *

serve()
fill({"a": "a\n"})
ada, admin, ci = ogv.connect(key=key("ada")), ogv.connect(), key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci")
for name in (f"b{n:03}" for n in range(300)):
    ada.start_branch(name), ada.on(name).land(ogv.create(f"src/{name}", "a\n"), message="Add")
    admin.latest(), admin.approve(name)
limit = ["prlimit", f"--nofile={8192 if CONTROL else 1024}:"]
command = "queue", "--once", "--jobs", 256, "--as", "unit", "--", "sleep", 10
done = run("--json", "--key", ci, *command, prefix=limit)
report = json.loads(done.stdout or "{}")
merged = len(report.get("merged", []))
verdict(merged == 300, f"status {done.returncode}, {merged} merged:", report | {"merged": None}, done.stderr)
