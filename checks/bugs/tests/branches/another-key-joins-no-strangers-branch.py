"""A program works on the branch `fix`, which is merged. Bob starts his own `fix`. The program hands its client to a helper's key.
Wrong: the helper's change lands on Bob's branch.
Right: "a program's `on(name)` that was on the old one does not land there" until it calls `on` again (branches.md).
With CONTROL=1 it lands with its own key.
"""

from desk import *

ada = up()
bob = agent(ada, "bob")
ada.new_key(ROOT / "helper.key", name="helper")
ada.start_branch("fix")
work = ada.on("fix")
create(work, {"hers": "ada\n"})
ada.submit("fix")
bob.latest()
bob.start_branch("fix")
create(bob.on("fix"), {"his": "bob\n"})
ada.latest()

with contextlib.suppress(ogv.Error):
    helper = work if CONTROL else work.with_key(ROOT / "helper.key")
    helper.land(ogv.create("stray", "helper\n"), message="More for her fix")
bob.latest()
files = [file.path for file in bob.branch("fix").files]
verdict(files == ["his"], files)
