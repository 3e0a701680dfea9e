"""Each judge notices the lie that `doctor.py` puts into a real record.

When a judge needs more of the record, keep another, and compress it with `xz`:
`--seed 3 --seconds 100 --placement regional --rate 6 --troupes 16 --keep`.
"""

import subprocess
import sys
from pathlib import Path

from .judge import CHECKS

HERE = Path(__file__).parent


def run(option):
    command = [sys.executable, "-m", "checks.promises", option, HERE / "record.jsonl.xz"]
    done = subprocess.run(command, cwd=HERE.parent.parent, stdout=subprocess.PIPE, text=True, check=False)
    return [line.split() for line in done.stdout.splitlines() if line]


def test_the_record_breaks_no_promise():
    verdicts = {name.rstrip(":"): verdict for verdict, name, *_ in run("--judge")}
    names = " ".join(CHECKS.values()).split()
    assert {verdicts[name] for name in names} <= {"ok", "idle"}


def test_each_judge_notices_its_spoilt_record():
    verdicts = {name: verdict for name, *verdict in run("--doctor")}
    assert verdicts == {name: ["noticed"] for name in " ".join(CHECKS.values()).split()}
