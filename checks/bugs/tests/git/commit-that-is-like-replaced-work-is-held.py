"""Ada adds `import os`, and replaces it. She also writes three versions of a binary. Gil's commit has just her first version of each.
Wrong: the import leaves his changes out, and says nothing. Right: they are held, whether or not her versions were exported."""

from imported import *

cases = "exported", "unexported"
ada = start_from_git({f"{case}.{end}": text for case in cases for end, text in (("py", numbers(9)), ("bin", "\0"))})
for case in cases:
    for line, binary in ("import os\n", "\0one"), ("import re\n", "\0two"), ("import io\n", "\0three"):
        ada.land(ada.read(f"{case}.py").write(line + numbers(9)), ada.read(f"{case}.bin").write(binary), message="Try")
        (case, line) == ("exported", "import os\n") and cli("git", "export", "g")
before = tree(ada)
commit_all({path: "\0one" if "bin" in path else "import os\n" + numbers(9) for path in before}, "Use it")
said = cli("git", "import", "g")
verdict(tree(ada) == before and {it.path for it in ada.conflicts()} == set(before), tree(ada), said)
