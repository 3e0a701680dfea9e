"""The small build stands in for `ogv`."""

import json
import os
import shutil
import subprocess
from pathlib import Path


def test_it_runs_the_nodes_and_the_load_and_hands_on_the_rest(tmp_path):
    env = {name: value for name, value in os.environ.items() if not name.startswith("OGV_")}
    env["OGV_HOME"] = str(tmp_path / "home")

    def small(*words):
        ran = subprocess.run(["ogv-small", *words, "--json"], env=env, stdout=subprocess.PIPE, check=True)
        return json.loads(ran.stdout)

    try:
        (node,) = small("cluster", "up", tmp_path / "cluster", "--nodes", "1")["nodes"]
        assert Path(f"/proc/{node['pid']}/exe").samefile(shutil.which("ogv-small"))
        result = small("bench", "--url", node["url"], "--rate", "20", "--seconds", "2", "--files", "50")
        assert result["wrong"] == 0 and result["landed_per_s"] > 0
    finally:
        small("cluster", "down", tmp_path / "cluster")
