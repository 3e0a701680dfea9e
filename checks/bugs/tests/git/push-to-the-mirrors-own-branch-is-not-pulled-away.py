"""A mirror has main on the branch `ogv`, as it does by default. Bob commits there, and runs `git push` and `git pull --rebase`.
Wrong: the push opens a side branch, and the pull drops the commit. Right: the clone keeps it. CONTROL=1 calls the mirror's branch
`main`."""

from pushing import *

ada = up()
create(ada, {"app.py": "print(1)\n"})
mirror = lambda: cli("git", "export", MIRROR, *(("--branch", "main") if CONTROL else ()))
mirror()
bob = Clone("bob")
bob.commit({"limits.toml": "retries = 5\n"})
pushed = bob.run("push")
ada.latest(), ada.land(ada.read("app.py").append("print(2)\n"), message="More"), mirror()
pulled = bob.run("pull", "--rebase")
need(pulled[0] == 0, pulled)
verdict((bob.dir / "limits.toml").exists(), pushed, pulled, "main has", sorted(files_of(ada)), "branches", open_branches())
