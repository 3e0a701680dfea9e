"""Promises that only the order of system calls can show. `strace` records them, or stops a command at one."""

import os
import re
import signal
import subprocess
import time
from contextlib import contextmanager

import pytest

START = "one\ntwo\nthree\nfour\nfive\n"
THEIRS = START.replace("one", "theirs")
SAVED = START.replace("five", "saved")
NO_RENAME_FLAGS = ["-e", "inject=renameat2:error=EINVAL"]


class Copies:
    """Two working copies of one directory, which holds the file `f` and `others` more."""

    def __init__(self, cluster, directory, others=0):
        self.cluster, self.name, self.log = cluster, directory.name, directory / "trace"
        base = directory / "base" / self.name
        base.mkdir(parents=True)
        for name in ["f", *map(str, range(others))]:
            (base / name).write_text(START)
        cluster.run("import", base.parent)
        self.ours, self.theirs = (directory / copy / self.name for copy in ("ours", "theirs"))
        self.cloning = self.trace("clone", cluster.url, self.ours.parent, "--only", self.name, cwd=directory)
        cluster.run("clone", cluster.url, self.theirs.parent, "--only", self.name)

    def land_theirs(self):
        self.cluster.run("land", "-m", "Theirs", cwd=self.theirs)

    def strace(self, options, *args, cwd=None):
        command = ["strace", "-f", "-y", "-o", self.log, *options, "ogv", *args]
        return subprocess.Popen(command, env=self.cluster.env(), cwd=cwd or self.ours, stdout=subprocess.PIPE)

    def trace(self, *args, cwd=None):
        """The command's successful calls that make, move or flush a file, in the order in which they ended."""
        running = self.strace(["-z", "-e", "trace=/sync,/rename,openat"], *args, cwd=cwd)
        running.communicate()
        assert running.returncode == 0
        return [
            call for call in self.log.read_text().splitlines() if "openat(" not in call or "O_CREAT" in call
        ]

    @contextmanager
    def syncing(self, call, then="", as_on_nfs=False):
        """A sync that has made its last check, and whose first `call` is put off until the block ends."""
        self.log.write_text("")
        inject = f"inject={call}:delay_enter=2s{then}:when=1"
        options = (
            ["-e", f"trace={call},renameat2", *NO_RENAME_FLAGS] if as_on_nfs else ["-e", f"trace={call}"]
        )
        self.running = self.strace([*options, "-e", inject], "sync")
        self.wait_for(rf"{call}\(")
        yield
        assert not re.search(rf"{call}[( ].* = ", self.log.read_text()), "the test was too slow"

    def wait_for(self, pattern):
        while not (found := re.search(rf"(\d+) +{pattern}", self.log.read_text())):
            assert self.running.poll() is None
            time.sleep(0.005)
        return int(found[1])

    def files(self):
        return {file.name: file.read_text() for file in self.ours.iterdir()}


def last(calls, pattern):
    return max(number for number, call in enumerate(calls) if re.search(pattern, call))


def flush_of(path):
    return rf"syncfs\(|sync\(\d+<{path}>"


INDEX = r"sync\(\d+<.*/\.ogv/index>"


@pytest.mark.parametrize("others", [0, 1500])
def test_files_are_on_the_disk_before_the_index_says_so(cluster, tmp_path, others):
    copies = Copies(cluster, tmp_path, others)
    incoming = copies.ours.parent / ".ogv/incoming" / copies.name
    calls, made, indexed = copies.cloning, f"{incoming}>, .*O_CREAT", r"rename.*\.ogv/index\.new"
    for path in (incoming / "f", incoming, incoming.parent):
        assert last(calls, made) < last(calls, flush_of(path)) < last(calls, indexed)
    assert last(calls, indexed) < last(calls, "rename.*incoming") < last(calls, flush_of(copies.ours.parent))
    # Many files are flushed with the whole disk, if other programs have written little.
    singly = sum("sync(" in call and f"{incoming}/" in call for call in calls)
    assert singly == (0 if others and any("syncfs" in call for call in calls) else others + 1)

    for file in copies.theirs.iterdir():
        file.write_text(THEIRS)
    copies.land_theirs()
    calls = copies.trace("sync")
    assert set(copies.files().values()) == {THEIRS}
    planned = next(number for number, call in enumerate(calls) if re.search(INDEX, call))
    for path in (".*/staged/.+", ".*/staged"):
        assert last(calls, "staged>, .*O_CREAT") < last(calls[:planned], flush_of(path))
    assert last(calls, "rename.*staged") < last(calls, flush_of(copies.ours)) < last(calls, INDEX)

    calls = copies.trace("mv", "f", "g")
    assert last(calls, 'rename.*"g"') < last(calls, flush_of(copies.ours)) < last(calls, INDEX)


def test_an_export_is_on_the_disk_before_its_branch_moves(cluster, tmp_path):
    own = cluster.json("cluster", "up", tmp_path / "own", "--nodes", 1)["nodes"][0]["url"]
    try:
        copies = Copies(cluster, tmp_path)
        cluster.run("import", tmp_path / "base", "--url", own)
        calls = copies.trace("git", "export", tmp_path / "out", "--url", own)
    finally:
        cluster.run("cluster", "down", tmp_path / "own")
    order = [
        r"sync\(.*objects/pack/",
        "rename.*objects/",
        r"sync\(.*objects/pack>",
        r"sync\(.*ogv\.lock",
        r"rename.*ogv\.lock",
        r"sync\(.*refs/heads>",
    ]
    places = [last(calls, pattern) for pattern in order]
    assert places == sorted(places)
    flushed, written = (sum(bool(re.search(each, call)) for call in calls) for each in order[:2])
    assert written == flushed == 2  # The pack and its index, which Git goes by.
    assert places[0] < last(calls, r"rename.*\.pack") < last(calls, r"rename.*\.idx")
    assert not any("syncfs" in call for call in calls)


def save(file, how):
    if how == "in place":
        file.write_text(SAVED)
    else:
        file.with_name("new").write_text(SAVED)
        file.with_name("new").rename(file)


@pytest.mark.parametrize("how", ["in place", "by renaming"])
@pytest.mark.parametrize("change", ["edit", "delete", "move", "create"])
def test_a_file_saved_just_before_a_sync_renames_it_is_kept(cluster, tmp_path, change, how):
    copies = Copies(cluster, tmp_path, others=1)
    name = "g" if change == "create" else "f"
    if change == "delete":
        (copies.theirs / "f").unlink()
    elif change == "move":
        (copies.theirs / "f").rename(copies.theirs / "g")
    else:
        (copies.theirs / name).write_text(THEIRS)
    copies.land_theirs()
    with copies.syncing("renameat" if change in ("delete", "move") else "renameat2"):
        save(copies.ours / name, how)
    copies.running.communicate()
    assert copies.files() == {"0": START, "f": START, name: SAVED}

    cluster.run("sync", cwd=copies.ours)
    merged = {
        "edit": {"f": THEIRS.replace("five", "saved")},
        "move": {"g": SAVED},
        "create": {"f": START, "g": SAVED},
    }
    assert copies.files() == {"0": START} | merged.get(change, {"f": SAVED})


@pytest.mark.parametrize("how", ["in place", "by renaming"])
@pytest.mark.parametrize("call", ["renameat", "linkat"])
def test_a_save_is_kept_on_a_disk_that_cannot_exchange_files(cluster, tmp_path, call, how):
    copies = Copies(cluster, tmp_path)
    (copies.theirs / "f").write_text(THEIRS)
    copies.land_theirs()
    with copies.syncing(call, as_on_nfs=True):
        save(copies.ours / "f", how)
    copies.running.communicate()
    assert copies.files() == {"f": SAVED}

    copies.strace(["-e", "trace=renameat2", *NO_RENAME_FLAGS], "sync").communicate()
    assert copies.files() == {"f": THEIRS.replace("five", "saved")}


@pytest.mark.parametrize(("before", "after"), [(False, False), (True, False), (False, True), (True, True)])
def test_a_sync_killed_at_the_exchange_keeps_what_was_saved_before_and_after(
    cluster, tmp_path, before, after
):
    copies = Copies(cluster, tmp_path)
    file = copies.ours / "f"
    (copies.theirs / "f").write_text(THEIRS)
    copies.land_theirs()
    with copies.syncing("renameat2", then=":delay_exit=2s"):
        if before:
            file.write_text(SAVED)
    while file.read_text() != THEIRS:
        time.sleep(0.005)
    os.kill(copies.wait_for("renameat2"), signal.SIGKILL)
    copies.running.communicate()
    if after:
        file.write_text(THEIRS + "later\n")

    changes = cluster.json("status", cwd=copies.ours)["changes"]
    files = copies.files()
    assert files.pop("f") == (THEIRS + "later\n" if after else SAVED if before else THEIRS)
    assert list(files.values()) == [SAVED] * (before and after)
    assert len(changes) == before + after
