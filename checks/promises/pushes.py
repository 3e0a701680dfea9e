"""A live mirror, which is killed from time to time, and clones of it that push with stock Git."""

import io
import itertools
import os
import re
import signal
import subprocess
import tarfile
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import ogv

from .clients import Actor
from .cluster import PATIENCE, Failed, Site, answer
from .record import now

HOME = "git"
FILES = [f"{HOME}/{name}" for name in ("a", "b", "news.list")]
SAMPLE = 40  # So many of the mirror's commits are compared with the cluster.


def first_files() -> list[ogv.Edit]:
    return [ogv.create(path, "".join(f"{path} {n}\n" for n in range(20))) for path in FILES]


def environment(site: Site) -> dict[str, str]:
    helper = site.root / "bin" / "git-remote-ogv"
    helper.parent.mkdir(exist_ok=True)
    with suppress(FileExistsError):
        helper.symlink_to(site.binary)
    plain = {"GIT_CONFIG_GLOBAL": os.devnull, "GIT_CONFIG_SYSTEM": os.devnull}
    return os.environ | plain | {"PATH": f"{helper.parent}:{os.environ['PATH']}"}


def git(site: Site, folder: Path, *args: object) -> bytes:
    command = [
        "git",
        "-c",
        "user.name=x",
        "-c",
        "user.email=x@example.org",
        "-c",
        "gc.auto=0",
        *map(str, args),
    ]
    done = subprocess.run(command, cwd=folder, env=environment(site), capture_output=True, check=False)
    if done.returncode:
        raise RuntimeError(f"git {args}: {done.stderr.decode(errors='replace')}")
    return done.stdout


class Mirror:
    def __init__(self, actor: Actor) -> None:
        self.actor, self.dir, self.closed = (
            actor,
            actor.site.root / "copies" / "mirror.git",
            threading.Event(),
        )
        self.export = ["git", "export", str(self.dir), "--branch", "main"]
        actor.command(*self.export)

    def follow(self) -> None:
        a = self.actor
        command = [a.site.binary, "--json", *self.export, "--follow", "--url", a.url, "--key", str(a.key)]
        out = self.dir.with_name("mirror.out")
        while not self.closed.is_set():
            with out.open("w") as said, subprocess.Popen(command, stdout=said, stderr=said) as process:
                if a.site.stop.wait(a.dice.uniform(5, 25)):  # After the last fault it is left to catch up.
                    while process.poll() is None and not self.closed.wait(0.5):
                        pass
                process.kill()
            if process.returncode not in (-signal.SIGKILL, 75):
                answer(process.returncode or 1, b"", out.read_bytes())

    def files(self, commit: str, homes: list[str]) -> dict[str, str]:
        with tarfile.open(
            fileobj=io.BytesIO(git(self.actor.site, self.dir, "archive", commit, *homes))
        ) as tar:
            return {it.name: file.read().decode() for it in tar if (file := tar.extractfile(it))}

    def in_cluster(self, token: str, homes: list[str]) -> dict[str, str]:
        view = self.actor.repo.at(token)
        return {it.path: it.text for home in homes for it in self.actor.retry(partial(view.checkout, home))}

    def compare(self, token: str) -> None:
        """Its tip with the final cut, once it has had time. Then some of its commits, each with the cut that it names."""
        log, until = self.actor.log, now() + PATIENCE
        homes = [HOME, "load", "s"]
        final = self.in_cluster(token, homes)
        while self.files("main", homes) != final and now() < until:
            time.sleep(1)
        log.note("mirror-tip", git=self.files("main", homes), files=final)
        self.closed.set()
        listed = git(
            self.actor.site, self.dir, "log", "--first-parent", "--format=commit %H%n%B", "main"
        ).decode()
        commits = re.findall(r"^commit (\w+)\n(?:(?!commit ).*\n)*?Ogv-Token: (\S+)", listed, re.MULTILINE)
        homes = [HOME, "load"]
        for commit, at in commits[:: len(commits) // SAMPLE + 1]:
            there = git(self.actor.site, self.dir, "ls-tree", "--name-only", commit, *homes).decode().split()
            in_git = self.files(commit, there) if there else {}
            log.note("mirrored", commit=commit, at=at, git=in_git, files=self.in_cluster(at, homes))


class Pusher:
    """Each push adds lines to one or two files, straight on main or by way of a branch that is then submitted."""

    def __init__(self, actor: Actor, mirror: Mirror, number: int) -> None:
        self.actor, self.dir = actor, mirror.dir.with_name(actor.name)
        self.lines = (f"m{800_000 + number}x{n}" for n in itertools.count())
        git(actor.site, mirror.dir, "clone", "--shared", "--sparse", mirror.dir, self.dir)
        self.git = partial(git, actor.site, self.dir)
        self.git("sparse-checkout", "set", HOME)

    def commit(self) -> list[str]:
        dice, written = self.actor.dice, []
        self.git("fetch", "origin")
        self.git("reset", "--hard", "origin/main")
        for path in dice.sample([*FILES, f"{HOME}/{next(self.lines)}"], dice.randint(1, 2)):
            file = self.dir / path
            lines = file.read_text().splitlines(keepends=True) if file.exists() else []
            written.append(next(self.lines))
            lines.insert(dice.randint(0, len(lines)), written[-1] + "\n")
            file.write_text("".join(lines))
        self.git("add", HOME)
        self.git("commit", "-m", "push")
        return written

    def attempt(self, target: str, patience: float = PATIENCE) -> bool:
        """Whether the push was accepted. It is killed once its patience is up."""
        a = self.actor
        with subprocess.Popen(
            ["git", "push", f"ogv::{a.url}", f"HEAD:refs/heads/{target}"],
            cwd=self.dir,
            env=environment(a.site) | {"OGV_KEY": str(a.key), "OGV_TIMEOUT": "8"},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        ) as process:
            try:
                said = process.communicate(timeout=patience)[0]
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                raise Failed("hung", f"git push to {target}", False) from None
        if process.returncode and "(fetch first)" not in said:
            raise Failed("push_failed", said, "rejected]" not in said or "(try again)" in said)
        return not process.returncode

    def submit(self, name: str) -> bool:
        """Whether the branch has been merged. One that clashes is closed."""
        a = self.actor
        for act in ("submit", "close"):
            try:
                a.command(act, name)
                return act == "submit"
            except Failed as error:
                if error.code == "gave_up" or act == "close" and not self.has_ended(name):
                    raise
        return self.status(name) == "merged"

    def status(self, name: str) -> str:
        self.actor.retry(self.actor.repo.latest)
        return str(self.actor.retry(partial(self.actor.repo.branch, name)).status)

    def has_ended(self, name: str) -> bool:
        return self.status(name) in ("merged", "closed")

    def push(self) -> None:
        a, lines = self.actor, self.commit()
        target = a.dice.choice(["main", "main", f"work/{lines[0]}"])
        a.log.note("push", who=a.name, lines=lines, target=target)
        if a.dice.random() < 0.3:
            with suppress(Failed):
                self.attempt(target, a.dice.uniform(0.02, 0.8))
        landed = a.retry(partial(self.attempt, target))
        again = a.retry(partial(self.attempt, target)) if landed and a.dice.random() < 0.2 else landed
        if landed and target != "main":
            landed = again = self.submit(target)
        a.log.note("pushed", lines=lines, landed=landed, again=again)
        time.sleep(0.5)


def read_back(actor: Actor, token: str) -> None:
    view = actor.repo.at(token)
    paths = [entry.path for entry in actor.retry(partial(view.ls, HOME))]
    lines = [[x.text.strip(), x.author] for path in paths for x in actor.retry(partial(view.blame, path))]
    actor.log.note("git", lines=lines, conflicts=[c.id for c in actor.retry(partial(view.conflicts, HOME))])
