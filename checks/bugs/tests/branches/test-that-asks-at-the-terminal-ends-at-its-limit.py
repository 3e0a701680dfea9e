"""A queue runs in a terminal, as under tmux, with `--time-limit 2`. The test of the first branch asks a question at that
terminal, as `ssh`, `sudo` and `git` do when they want a password. The second branch is sound.

Wrong: the queue hangs for ever, far past the limit, and merges nothing. The system stops the whole process group of a
background process that reads the terminal, and so also the shell that is to kill the group, which the queue waits for.
Right: the first branch fails, by the limit at the latest, and the second is merged.
CONTROL=1: the first test sleeps instead of asking.
"""

# Known issue: A test that prompts at the queue's terminal hangs the queue indefinitely, despite `--time-limit`. [crash or hang]

import fcntl
import termios

from single import *

serve()
fill({"check": "exit 0\n"})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
cli("protect", "check", "src", "--test", "unit", "--tester", "ci")
hang = "sleep 600" if CONTROL else "read password </dev/tty"
ada.start_branch("asks"), ada.start_branch("sound")
ada.on("asks").land(ada.on("asks").read("check").replace("exit 0", f"{hang}; exit 1"), message="Ask")
cli("approve", "asks")
ada.on("sound").land(ogv.create("src/a", "a\n"), message="Add"), cli("approve", "sound")

_, terminal = os.openpty()
with open(ROOT / "report", "w") as report:
    queue = spawn(
        *(OGV, "--json", "--key", ci, "queue", "--once", "--as", "unit", "--time-limit", 2, "--", "sh", "check"),
        stdin=terminal,
        stdout=report,
        cwd=ROOT,
        start_new_session=True,
        preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0),
    )
if not until(lambda: queue.poll() is not None, 40):
    states = subprocess.run(["ps", "-o", "stat=,args=", "--ppid", str(queue.pid)], capture_output=True, text=True)
    verdict(False, "the queue still waits, 40 s after a limit of 2 s. Its children:\n" + states.stdout)
report = json.loads((ROOT / "report").read_text())
names = lambda kind: [it["name"] for it in report[kind]]
verdict((names("failed"), names("merged")) == (["asks"], ["sound"]), report)
