# Input: a directory is moved, and that is undone and redone. Then a move of it is held.
# Right: nothing shows a file at either of its old paths, and a copy that has synced all this has no change.
import re

from single import *

serve()
repo = ogv.connect()
start = repo.land(ogv.create("olddir/a", "text\n"), ogv.create("top", "top\n"), message="Start")
w = clone("w")
ops = [repo.land(ogv.move_directory("olddir", "newdir"), message="Rename")]
ops.append(repo.undo(ops[-1].op))
ops.append(repo.undo(ops[-1].op))
top = repo.read("top")
repo.land(top.write("ada\n"), message="Edit")
ops.append(repo.land(ogv.move_directory("newdir", "lastdir"), top.write("bob\n"), message="Rename"))
ops[-1].held or unset("it was not held")
commands = [["ls"], ["find", "*dir*"], ["grep", "dir"], ["log"], ["conflicts"], ["sync"], ["status"]]
commands += [["diff", "--from", start.token, "--to", repo.latest()], *(["show", it.op] for it in ops)]
shown = {"results": repr([it.files for it in ops]), "checkout": repr([it.path for it in repo.checkout()])}
for command in commands:
    done = run("--json", *command, cwd=w)
    done.returncode in (0, 1, 3) and '"error"' not in done.stdout or unset(done)
    shown[" ".join(command)] = done.stdout
cli("git", "export", ROOT / "out")
shown["export"] = json.dumps(
    subprocess.check_output(["git", "-C", ROOT / "out", "log", "--all", "--name-only", "--format="], text=True).split()
)
shown["clone"] = json.dumps([it.name for it in clone("fresh").iterdir() if not it.is_dir()])
wrong = {name: text for name, text in shown.items() if re.search(r"""["'](olddir|newdir|note)["']""", text)}
verdict(not wrong and "newdir/a" in shown["export"] and not run("status", "-s", cwd=w).stdout, wrong)
