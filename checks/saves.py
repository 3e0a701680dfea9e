"""Saves files at random moments of a `sync`, kills some syncs, and checks that no line is lost or doubled.

Every line is written once. A save exchanges the file with a new one, so it knows just what it wrote over.
"""

import argparse
import ctypes
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

FILES = 200
AT_FDCWD, RENAME_EXCHANGE = -100, 2
LIBC = ctypes.CDLL(None)


def files(copy: Path) -> list[Path]:
    return sorted((copy / "d").iterdir())


def lines(copy: Path) -> Counter[str]:
    return Counter(line for file in files(copy) for line in file.read_text().splitlines())


class Run:
    def __init__(self, ogv: str, scratch: Path, env: dict[str, str], seed: int) -> None:
        self.ogv, self.scratch, self.env, self.rng = ogv, scratch, env, random.Random(seed)
        self.ours, self.theirs = scratch / "ours", scratch / "theirs"
        self.counts: Counter[str] = Counter()
        self.sync_s = 0.05
        # The lines of this round's saves that wrote over what a sync had brought.
        self.stale: set[str] = set()
        (scratch / "base/d").mkdir(parents=True)
        for number in range(FILES):
            (scratch / f"base/d/{number}").write_text("".join(f"base {number} {at}\n" for at in range(5)))
        self.run(scratch, "import", "base")
        for copy in (self.ours, self.theirs):
            self.run(scratch, "clone", env["OGV_URL"], copy.name)
        self.expected = set(lines(self.ours))

    def start(self, cwd: Path, *args: str) -> subprocess.Popen[bytes]:
        command = [self.ogv, *args, "--json"]
        return subprocess.Popen(
            command, cwd=cwd, env=self.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )

    def run(self, cwd: Path, *args: str) -> Any:
        command = self.start(cwd, *args)
        answer = json.loads(command.communicate()[0])
        assert command.returncode == 0, answer
        return answer

    def land_theirs(self, mark: int) -> None:
        """Adds a first line to some files, and moves some."""
        self.run(self.theirs, "sync")
        for number, file in enumerate(files(self.theirs)):
            if self.rng.random() < 0.7:
                self.expected.add(line := f"theirs {mark} {number}")
                file.write_text(f"{line}\n{file.read_text()}")
            if self.rng.random() < 0.2:
                file.rename(file.with_name(f"{mark}-{number}"))
        self.run(self.theirs, "land", "-m", "Theirs")

    def save(self, file: Path, line: str) -> None:
        spare = self.scratch / "spare"
        try:
            spare.write_text(text := f"{file.read_text()}{line}\n")
        except FileNotFoundError:
            return
        if LIBC.renameat2(AT_FDCWD, bytes(spare), AT_FDCWD, bytes(file), RENAME_EXCHANGE) == 0:
            self.expected.add(line)
            if replaced := set(spare.read_text().splitlines()) - set(text.splitlines()):
                self.expected -= replaced
                self.stale.add(line)
            self.counts["saves"] += 1
        spare.unlink()

    def round(self, mark: int) -> None:
        self.land_theirs(mark)
        chosen = self.rng.sample(files(self.ours), FILES // 2)
        moments = sorted(self.rng.uniform(-0.3, 1) * self.sync_s for _ in chosen)
        doomed = self.rng.randrange(len(chosen)) if self.rng.random() < 0.4 else None
        sync, began, ended = self.start(self.ours, "sync"), time.monotonic(), None
        for number, (file, moment) in enumerate(zip(chosen, moments, strict=True)):
            time.sleep(max(0, began + moment - time.monotonic()))
            if number == doomed:
                sync.kill()
            self.save(file, f"ours {mark} {number}")
            ended = ended or (sync.poll() is not None and time.monotonic())
        answer = sync.communicate()[0]
        if sync.returncode < 0:
            self.counts["syncs killed"] += 1
        else:
            assert sync.returncode == 0, answer
            self.sync_s = (ended or time.monotonic()) - began
            self.counts["files saved too late to merge"] += len(json.loads(answer)["left"])
        left = self.run(self.ours, "sync")["left"]
        assert not left, left
        self.check(self.ours)
        # A stale save lands only if its file is named. No other file may be taken for one.
        stale = [file for file in files(self.ours) if self.stale & set(file.read_text().splitlines())]
        self.run(self.ours, "land", "-m", "Ours", ".", *(f"d/{file.name}" for file in stale))
        self.counts["stale saves"] += len(stale)
        self.stale.clear()
        self.run(self.theirs, "sync")
        self.check(self.theirs)

    def check(self, copy: Path) -> None:
        found, expected = lines(copy), Counter(self.expected)
        assert found == expected, f"{copy} has lost {expected - found}, and gained {found - expected}"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m checks.saves", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--ogv", default="ogv", help="the binary")
    args = parser.parse_args()
    if not (found := shutil.which(args.ogv)):
        sys.exit(f"There is no program {args.ogv}. Build it, and put it on PATH or give --ogv.")
    ogv, scratch = os.path.abspath(found), Path(tempfile.mkdtemp(prefix="ogv-saves-"))
    print(f"Working in {scratch}, which is kept if the check fails.")
    env = {"HOME": str(scratch), "OGV_HOME": str(scratch / "home"), "USER": "ada", "OGV_LOG": "warn"}
    serve = [ogv, "serve", str(scratch / "data"), "--listen", "127.0.0.1:0"]
    with subprocess.Popen(serve, env=env, stdout=subprocess.PIPE, text=True) as node:
        try:
            assert node.stdout
            run = Run(ogv, scratch, env | {"OGV_URL": node.stdout.readline().strip()}, args.seed)
            for mark in range(args.rounds):
                run.round(mark)
        finally:
            node.terminate()
    print(", ".join(f"{count} {what}" for what, count in run.counts.items()))
    shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
