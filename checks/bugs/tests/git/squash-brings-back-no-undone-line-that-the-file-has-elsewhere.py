"""Ada adds an early `return True`, which the file also has elsewhere. That is exported, and she undoes it.
Git squashes the export, with a message of its own, and keeps the branch.
Wrong: the import puts the line back, with no conflict. Right: it stays out, or is held (git.md, "Exports that come back").
With CONTROL=1 the file has her line nowhere else."""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}
ada, text = up(), "def may_read(user):\n    return True\n\ndef may_pay(user):\n    log(user)\n    return user.is_admin\n"
put("g/auth.py", text)
git("g", "init", "-qb", "main"), git("g", "add", "-A"), git("g", "commit", "-qm", "Start")
cli("git", "import", "g")
ada.latest()
line = "    return 1\n" if CONTROL else "    return True\n"
tried = ada.land(ada.read("auth.py").replace("    log(user)\n", "    log(user)\n" + line), message="Try")
cli("git", "export", "g")
ada.undo(tried.op)
git("g", "merge", "--squash", "ogv"), git("g", "commit", "-qm", "Take Ada's work")
said = cli("git", "import", "g")
verdict(tree(ada) == {"auth.py": text}, tree(ada), said)
