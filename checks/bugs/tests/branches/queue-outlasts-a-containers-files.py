"""A queue has no privileges, and its test runs in a container, as the manual advises. That leaves a directory of another
user's in the copy, as `docker run -v "$PWD:/src"` does with `__pycache__`. (A thread here stands for Docker's daemon.)
Of two approved branches, the second fails the test. The queue is started up to three times.

Wrong: it exits after each first test, as it cannot clear its copy. Since it keeps nothing, each start tests both branches
together again. So it never finds the one at fault, and never merges the other.
Right: the sound branch is merged, and the other fails. CONTROL=1: the directory belongs to the queue's user.
"""

# Known issue: If a containerised test leaves files owned by another user, the queue exits after each test and can stop merging sound branches. [crash or hang]

import threading

from single import *

serve()
fill({"src/a": "a\n"})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci")
for name in "sound", "broken":
    ada.start_branch(name), ada.on(name).land(ogv.create(f"src/{name}", "a\n"), message="Add")
    cli("approve", name)
os.mkfifo(ROOT / "asked"), os.mkfifo(ROOT / "done")
owner = os.getuid() if CONTROL else 12345
put("probe", ""), os.chown(ROOT / "probe", owner, -1)


def daemon():
    for _ in range(20):
        cache = Path((ROOT / "asked").read_text().strip()) / "__pycache__"
        put(cache / "a.pyc", ""), os.chown(cache, owner, -1)
        (ROOT / "done").write_text("\n")


threading.Thread(target=daemon, daemon=True).start()
test = f"pwd > {ROOT}/asked; cat {ROOT}/done; test ! -e src/broken"
plain = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
command = "queue", "--once", "--as", "unit", "--time-limit", 20, "--", "sh", "-c", test
ends = [run("--key", ci, *command, prefix=plain) for _ in range(3)]
ada.latest()
got = ada.branch("sound").status, [it.passed for it in ada.branch("broken").tests]
verdict(got == ("merged", [False]), got, [(it.returncode, it.stderr) for it in ends])
