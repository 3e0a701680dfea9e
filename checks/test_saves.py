"""A short run of the check on saves during a sync."""

import subprocess
import sys
from pathlib import Path


def test_no_line_is_lost_or_doubled_by_saving_during_a_sync():
    command = [sys.executable, "-m", "checks.saves", "--rounds", "12"]
    ran = subprocess.run(
        command, cwd=Path(__file__).parents[1], stdout=subprocess.PIPE, text=True, check=True
    )
    assert " saves" in ran.stdout
