"""The second implementation against the Rust one: on its tests' histories, and on a real node's bundle."""

import json
import os
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from .second.bundle import operations
from .second.digests import digests

HERE = Path(__file__).parent
CRATES = HERE.parent.parent / "crates"


@pytest.mark.parametrize(("tests", "fewest"), [("cases", 200), ("reduce", 400)])
def test_the_histories_of_the_rust_tests_have_the_same_digests(tests, fewest):
    assert "OGV_BUNDLES" in os.environ, "run ./test, which has the Rust tests export their histories"
    bundles = sorted(Path(os.environ["OGV_BUNDLES"], tests).glob("*.bundle"))
    assert len(bundles) >= fewest
    for bundle in bundles:
        assert digests(operations(bundle)) == json.loads(bundle.with_suffix(".json").read_text()), bundle


@pytest.mark.parametrize("version", ["v1", "v2", "v2-unconfirmed", "0.3", "0.4", "0.5"])
def test_what_each_release_stored_has_the_same_digests(version, tmp_path):
    with tarfile.open(CRATES / f"cli/tests/cli/operating/stored-{version}.tar.gz") as archive:
        (tmp_path / "bundle").write_bytes(archive.extractfile("backup.bundle").read())
        assert (
            digests(operations(tmp_path / "bundle")).items()
            <= json.load(archive.extractfile("digests.json")).items()
        )


def test_the_stored_bundle_of_every_kind_has_the_same_digests():
    bundle = CRATES / "bundle/tests/fixtures/level-4.bundle"
    replayed = subprocess.run(["ogv", "replay", "--json", bundle], stdout=subprocess.PIPE, check=True).stdout
    assert digests(operations(bundle)).items() <= json.loads(replayed).items()


def test_a_run_on_a_hot_file_has_the_same_digests(tmp_path):
    env = {"PATH": os.environ["PATH"], "OGV_HOME": str(tmp_path / "home"), "USER": "ada"}

    def run(*command):
        return json.loads(
            subprocess.run(command, env=env, cwd=HERE, stdout=subprocess.PIPE, check=True).stdout
        )

    serve = ["ogv", "serve", tmp_path / "data", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(serve, env=env, stdout=subprocess.PIPE, text=True) as node:
        try:
            env["OGV_URL"] = node.stdout.readline().strip()
            load = "--rate 400 --seconds 3 --files 100 --clients 80 --hot-agents 60 --hot-rate 300"
            run("ogv", "bench", "--json", *load.split())
            run("ogv", "bundle", "export", "--json", tmp_path / "bundle")
            served = run("ogv", "digest", "--json")
        finally:
            node.terminate()

    second = run(sys.executable, "-m", "second", tmp_path / "bundle")
    assert second["operations"] > 100
    assert second.items() <= served.items()
    assert second.items() <= run("ogv", "replay", "--json", tmp_path / "bundle").items()
