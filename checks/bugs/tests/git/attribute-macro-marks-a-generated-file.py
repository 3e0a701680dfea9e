# Known issue: If `.gitattributes` marks a file `-merge` through a macro, past its thousandth line, or in a directory after the first import, two versions are blended. Add `GLOB=whole` to `.ogvrules`. [wrong answer]
"""Harm: wrong answer. Two versions of a lock file that Git would never merge are blended, with no conflict.
Promise (docs/conflicts.md, "Generated files"): Git's `-merge`, `merge=binary` and `binary` mean the same as `=whole`. Those of the root
hold as they stand, and `git import` copies those of other directories.
Steps: the root's `.gitattributes` defines `[attr]generated -merge`, which Git allows only there. `web/.gitattributes` uses it. The root
also uses a macro above its definition, and has a name as Git quotes it. The project is imported, and two people edit each file at once.
Wrong: `git check-attr` says `merge: unset` for each, and both edits land. The import says nothing.
Cause: `rules_of_attributes` (repo/src/attributes.rs) starts each file with no macro but `binary`, learns macros line by line, and does
not undo the escapes of a quoted pattern.
Right: the second edit is held, or the import names the file of attributes. `CONTROL=1` writes `-merge` and the name out."""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_SYSTEM": "/dev/null"}
PATHS, source = ["web/yarn.lock", "early/Cargo.lock", "café.lock"], ROOT / "source"
mark, quoted = ("-merge", "café.lock") if CONTROL else ("generated", r'"caf\303\251.lock"')
put(source / ".gitattributes", f"early/*.lock {mark}\n[attr]generated -merge linguist-generated\n{quoted} -merge\n")
put(source / "web/.gitattributes", f"*.lock {mark}\n")
for path in PATHS:
    put(source / path, numbers(20))
git(source, "init", "-q"), git(source, "add", "-A"), git(source, "commit", "-qm", "Start")
all(git(source, "check-attr", "merge", "--", it).endswith(": unset") for it in PATHS) or unset("Git would merge them")

admin = up()
imported = execute("git", "import", source)
imported.returncode == 0 or unset(imported)
ada, bob, blended = ogv.connect(), agent(admin, "bob"), []
ada.latest(), bob.latest()
for path in PATHS:
    hers, his = ada.read(path), bob.read(path)
    ada.land(hers.replace("<1>\n", "ADA\n"), message="Generate")
    blended += [path] * (not bob.land(his.replace("<18>\n", "BOB\n"), message="Generate").held)
verdict(not blended or ".gitattributes" in imported.stdout + imported.stderr, "blended:", blended)
