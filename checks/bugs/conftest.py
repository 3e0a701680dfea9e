"""Makes each script a test. It exits with 0 if all is right, 1 on its bug, and 2 if it could not set the scene."""

import fcntl
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from checks.bugs.scripts import FOLDER, Script, is_script

SECONDS = 600
BUILDS = {"OGV": "target/repro/ogv", "PYTHON": sys.executable}
IS_ROOT = os.getuid() == 0

# `faketime` names its semaphore by a process id, which repeats between namespaces.
SET_UP = "ip link set lo up && mount -t tmpfs tmpfs /dev/shm"
# Namespaces give each script ports and mounts of its own, and end whatever it leaves running.
# The shell stays as their first process, which reaps orphans.
APART = [
    *("unshare", *([] if IS_ROOT else ["--map-root-user"]), "--net", "--pid", "--mount-proc", "--kill-child"),
    *("env", "--default-signal", "bash", "-c", f'{SET_UP} || exit 2; "$@"; exit', "script"),
]


class Bug(Exception):
    """The script has shown its bug."""


class NoScene(Exception):
    """The script says nothing about its bug, so this is never an expected failure."""


def build(config, name):
    return os.path.abspath(config.rootpath / os.environ.get(name, BUILDS[name]))


def ticks():
    """How long the host of a virtual machine has kept this process's cores waiting, and their whole time."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [list(map(int, row[1:9])) for row in rows if row[0] in own]
    return sum(row[-1] for row in rows), sum(map(sum, rows))


class ScriptTest(pytest.Item):
    def __init__(self, **options):
        super().__init__(**options)
        self.script = Script.read(self.path)
        self.add_marker(pytest.mark.timeout(SECONDS + 60))
        if issue := self.script.issue:
            self.add_marker(pytest.mark.xfail(reason=issue.text, raises=Bug, strict=not issue.needs_a_race))
        if self.script.runs_alone:
            self.add_marker(pytest.mark.alone)
        if self.script.is_benchmark:
            self.add_marker(pytest.mark.benchmark)
        if self.script.needs_root and not IS_ROOT:
            self.add_marker(pytest.mark.skip("left to CI: it needs root"))

    def runtest(self):
        builds = {name: build(self.config, name) for name in BUILDS}
        program = ["bash"] if self.path.suffix == ".sh" else [builds["PYTHON"], "-B", "-u"]
        others = {name: value for name, value in os.environ.items() if not name.startswith("OGV_")}
        before = ticks()
        with tempfile.TemporaryDirectory(prefix="ogv-") as scratch, tempfile.TemporaryFile() as output:
            os.chmod(scratch, 0o755)  # Some scripts act as a second user.
            try:
                status = subprocess.run(
                    [*APART, *program, self.path],
                    cwd=scratch,
                    env=others | builds | {"PYTHONPATH": str(FOLDER / "helpers"), "TMPDIR": scratch},
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    timeout=SECONDS,
                    check=False,
                ).returncode
            except subprocess.TimeoutExpired:
                status = f"none after {SECONDS} s"
            output.seek(0)
            said = output.read().decode(errors="replace")
        print(said[-10_000:])
        if self.script.runs_alone:
            stolen, whole = (now - then for now, then in zip(ticks(), before))
            print(f"The host took {stolen / whole:.1%} of its cores' time.")
        # Python and the shell also exit with 1 on a mistake in the script.
        is_verdict = "unbound variable" not in said if self.path.suffix == ".sh" else "WRONG:" in said
        if status == 1 and is_verdict and "Traceback" not in said[-10_000:]:
            raise Bug("the script has shown its bug")
        if status != 0:
            raise NoScene(f"the script could not set its scene: exit status {status}")

    def repr_failure(self, excinfo, style=None):
        return str(excinfo.value) if excinfo.errisinstance((Bug, NoScene)) else super().repr_failure(excinfo)

    def reportinfo(self):
        return self.path, 0, f"{self.path.parent.name}/{self.path.name}"


class ScriptFile(pytest.File):
    def collect(self):
        yield ScriptTest.from_parent(self, name="script")


@pytest.hookimpl(wrapper=True)
def pytest_collect_file(file_path, parent):
    """A script is run, and never imported, also if the command line names it."""
    usual = yield
    return [ScriptFile.from_parent(parent, path=file_path)] if is_script(file_path) else usual


@pytest.hookimpl(wrapper=True)
def pytest_runtestloop():
    """`LANES` divides the cores into equal shares, and each worker keeps to one.

    The workers of the first wait until nobody holds a lock on the file that `FIRST_LANE_LOCK` names.
    """
    if worker := os.environ.get("PYTEST_XDIST_WORKER"):
        lanes, cores = int(os.environ.get("LANES", "1")), sorted(os.sched_getaffinity(0))
        lane, size = int(worker.removeprefix("gw")) % lanes, len(cores) // lanes
        os.sched_setaffinity(0, cores[lane * size :][:size])
        if lane == 0 and (path := os.environ.get("FIRST_LANE_LOCK")):
            with open(path) as lock:
                fcntl.flock(lock, fcntl.LOCK_SH)
    return (yield)
