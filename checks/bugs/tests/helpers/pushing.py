"""A cluster with a mirror, and clones of that which push through `git-remote-ogv`."""

from desk import *

MIRROR = ROOT / "mirror.git"
EXPORT = ("git", "export", MIRROR, "--branch", "main")
(ROOT / "bin").mkdir()
(ROOT / "bin/git-remote-ogv").symlink_to(OGV)
os.environ["PATH"] = f"{ROOT}/bin:{os.environ['PATH']}"
os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_SYSTEM": "/dev/null", "GIT_EDITOR": "true"}


def expect(holds, *got):
    holds or verdict(False, "".join(traceback.format_stack()[:-1]), *got)


def export(*options):
    """Brings the mirror up to date."""
    return cli(*EXPORT, *options)


def start(files, **cluster):
    """Gives the admin's client."""
    admin = up(**cluster)
    create(admin, files)
    export()
    git(MIRROR, "config", "uploadpack.allowFilter", "true")
    return admin


def files_of(repo):
    repo.latest()
    return {file.path: file.data for file in repo.checkout()}


def open_branches():
    return [it["name"] for it in cli("branch")["branches"]]


class Clone:
    """Calling it runs a Git command that must succeed. The name `who` has a key of its own, with the options of `key`."""

    def __init__(self, name, *options, who=None, key=(), url=None):
        self.dir, self.who = ROOT / name, who or name
        (ROOT / f"{self.who}.key").exists() or new_key(self.who, *key)
        self.env = {"OGV_KEY": f"{ROOT}/{self.who}.key"}
        git(ROOT, "clone", "-q", *options, f"file://{MIRROR}", name)
        self("config", "remote.origin.pushurl", f"ogv::{url or os.environ['OGV_URL']}")
        self("config", "user.name", self.who), self("config", "user.email", f"{self.who}@example.org")

    def start(self, *args):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "errors": "replace"}
        return subprocess.Popen(
            ["git", *args], cwd=self.dir, env=os.environ | self.env, start_new_session=True, **pipes
        )

    def run(self, *args):
        """The exit status, and all that it has printed."""
        with self.start(*args) as process:
            said = process.communicate(timeout=150)[0]
        return process.returncode, said.strip()

    def __call__(self, *args):
        status, said = self.run(*args)
        expect(status == 0, args, said)
        return said

    def commit(self, files, *options, message="Change"):
        for path, content in files.items():
            put(self.dir / path, content)
        self("add", "-Af"), self("commit", "-qm", message, *options)
        return self("rev-parse", "HEAD")

    def push(self, *args):
        return self("push", "origin", *args)

    def is_refused(self, args, *words):
        status, said = self.run("push", "origin", *args.split())
        expect(status != 0 and all(it in said for it in words), said)

    def is_killed(self, call, number, *args):
        """Pushes with a helper that dies as it makes this system call for that time."""
        tracing = f"strace -fqq -o /dev/null -e trace={call} -e inject={call}:signal=KILL:when={number}"
        put("killing/git-remote-ogv", f'#!/bin/sh\nexec {tracing} {ROOT}/bin/git-remote-ogv "$@"\n')
        (ROOT / "killing/git-remote-ogv").chmod(0o755)
        self.env["PATH"] = f"{ROOT}/killing:{os.environ['PATH']}"
        status = self.run("push", "origin", *args)[0]
        del self.env["PATH"]
        return status != 0

    def start_over(self):
        self("fetch", "-q"), self("reset", "-q", "--hard", "origin/main")
