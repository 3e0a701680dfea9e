"""Eve's editor has a file open. A colleague fixes it, Eve syncs, the editor saves its buffer, and Eve lands. In each scene the file
has got another id meanwhile: its branch is pushed to again with Git; its branch is merged; it is deleted and made anew.
Right: the fix stays. `CONTROL=1` has files that keep their ids."""

from pushing import *

OLD = numbers(20)
FIXED = OLD.replace("<3>\n", "<3>\nthe fix\n")
ada = start({"README": "A shop\n"} | ({"pushed.py": "", "merged.py": ""} if CONTROL else {}))
bob, wrong = Clone("bob"), []
new_key("eve")


def copy_of(name, *options):
    cli("clone", os.environ["OGV_URL"], name, *options, who="eve")
    return ROOT / name


def saves_her_buffer(copy, path, repo):
    need((copy / path).read_text() == FIXED, "the sync did not bring the fix")
    put(copy / path, OLD)
    done = execute("land", "-m", "Eve's work", cwd=copy)
    if tree(repo)[path] != FIXED:
        wrong.append((path, done.returncode, done.stdout + done.stderr))


bob.commit({"pushed.py": OLD}), bob.push("HEAD:fix")
copy = copy_of("one", "--branch", "fix")
bob.commit({"pushed.py": FIXED}), bob.push("HEAD:fix")
cli("sync", cwd=copy)
saves_her_buffer(copy, "pushed.py", ada.on("fix"))

ada.start_branch("feature")
on = ada.on("feature")
on.land(on.read("merged.py").write(OLD) if CONTROL else ogv.create("merged.py", OLD), message="Add it")
copy = copy_of("two", "--branch", "feature")
on.land(on.read("merged.py").write(FIXED), message="Fix it")
cli("sync", cwd=copy), ada.submit("feature"), cli("switch", "main", cwd=copy)
saves_her_buffer(copy, "merged.py", ada)

create(ada, {"anew.py": OLD})
copy = copy_of("three")
if CONTROL:
    ada.land(ada.read("anew.py").write(FIXED), message="Fix it")
else:
    ada.land(ada.read("anew.py").delete(), message="Remove it"), create(ada, {"anew.py": FIXED})
cli("sync", cwd=copy)
saves_her_buffer(copy, "anew.py", ada)
verdict(not wrong, "the fix is gone:" if wrong else "", *wrong)
