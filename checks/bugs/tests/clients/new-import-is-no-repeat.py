"""`ogv import DIR` lands what DIR held at an earlier, interrupted run, and reports the files that it holds now.

Input: `ogv import DIR` is interrupted before its request reaches the node. The user deletes a private file from DIR, changes another, adds two, and runs it again.
Wrong: the status is 0, and it says that 3 files are imported. The tree has the 2 old ones, with the private file, which history keeps for good.
What is right: the tree has what DIR holds now, or the command fails and says why.
"""

import glob
import os
import pathlib
import signal

from wires import ROOT, Relay, end, start, until, up, verdict

admin, relay, folder = up(), Relay(), pathlib.Path(ROOT, "project")
folder.mkdir()
(folder / "main.py").write_text("old\n")
(folder / "customers.csv").write_text("private\n")


def kept():
    return glob.glob(f"{ROOT}/home/repeatable/*/unconfirmed/*/*")


relay.before_request = lambda _: kept() and relay.requests.clear()
first = start("import", "project", "--url", relay.url)
until(kept)
first.send_signal(signal.SIGINT)
first.wait()
assert admin.latest() and not admin.ls()
os.remove(folder / "customers.csv")
wanted = {"main.py": "new\n", "one.py": "1\n", "two.py": "2\n"}
for name, text in wanted.items():
    (folder / name).write_text(text)
status, answer, said = end(start("import", "project"))
admin.latest()
tree = {each.path: each.text for each in admin.checkout()}
verdict(
    tree == wanted or status != 0 and not tree,
    f"status {status}, files={answer.get('files')}, stderr {said!r}; the tree is {tree}",
)
