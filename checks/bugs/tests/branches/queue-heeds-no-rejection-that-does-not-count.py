"""An agent whose reviews count for nothing rejects an approved branch while the queue tests it.
Wrong: the queue tests it again, so that agent could stop all merges. Right: the branch is merged after one test."""

import threading

from single import *

serve()
fill({"a": "a\n"})
ada, stranger = ogv.connect(key=key("ada")), key("stranger", "--agent", "--branches-only")
ada.start_branch("b"), ada.on("b").land(ogv.create("b", "b\n"), message="Add"), cli("approve", "b")


def heckle():
    until((SIGNALS / "runs").exists, 60)
    cli("--key", stranger, "reject", "b", "-m", "No")
    put(SIGNALS / "rejected", "")


threading.Thread(target=heckle, daemon=True).start()
test = f"echo >> {SIGNALS}/runs; until test -e {SIGNALS}/rejected; do sleep 0.1; done"
report = cli("queue", "--once", "--as", "unit", ALLOW_SIGNALS, "--time-limit", 60, "--", "sh", "-c", test)
runs = len((SIGNALS / "runs").read_text())
verdict(runs == 1 and len(report["merged"]) == 1, f"{runs} tests:", report)
