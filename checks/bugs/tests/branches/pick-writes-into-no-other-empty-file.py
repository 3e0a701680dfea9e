"""A release line adds a line to the empty `exp/__init__.py`. On main, one change deletes that package and starts the package `billing`.
Nothing is protected or moved. Ada picks the release line's work onto a branch of main.
Wrong: the pick succeeds, and writes the line into `billing/__init__.py`.
Right: that file stays empty.
With CONTROL=1 the new empty file has another name."""

from desk import *

ada = up()
create(ada, {"exp/__init__.py": "", "exp/trial.py": "trial\n"})
cli("tag", "v1")
ada.start_branch("release", from_tag="v1")
release, other = ada.on("release"), "billing/py.typed" if CONTROL else "billing/__init__.py"
fix = release.land(release.read("exp/__init__.py").append("from . import trial\n"), message="Fix")
deletes = [ada.read(path).delete() for path in ("exp/__init__.py", "exp/trial.py")]
ada.land(*deletes, ogv.create(other, ""), ogv.create("billing/pay.py", "pay\n"), message="Billing")
ada.start_branch("forward")
said = run("pick", fix.op, "--branch", "forward")
files = tree(ada.on("forward"))
verdict(files[other] == "", files, said)
