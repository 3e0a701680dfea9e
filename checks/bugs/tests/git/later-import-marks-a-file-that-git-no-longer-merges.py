# Known issue: If `.gitattributes` marks a file `-merge` through a macro, past its thousandth line, or in a directory after the first import, two versions are blended. Add `GLOB=whole` to `.ogvrules`. [wrong answer]
"""Harm: wrong answer. Two versions of a lock file that Git would never merge are blended, with no conflict.
Promise (docs/conflicts.md, "Generated files"): `ogv git import` copies the `-merge` of other directories into `.ogvrules`.
Steps: `web/.gitattributes` has `*.lock -merge`, and an exception for `yarn.lock`. The project is imported. In Git the exception is then
removed, and the import is run again. Two people edit that file at once.
Wrong: `git check-attr` says `merge: unset`, and both edits land. The import says nothing.
Cause: `bring_rules` (git/src/import/generated.rs) only adds lines, and puts them first. It takes those of its own last run for people's,
which overrule.
Right: the second edit is held, or the import names `.ogvrules`. `CONTROL=1` imports only after the exception is gone."""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_SYSTEM": "/dev/null"}
admin, source, PATH = up(), ROOT / "source", "web/yarn.lock"
put(source / "web/.gitattributes", "*.lock -merge\nyarn.lock merge\n")
put(source / PATH, numbers(20)), put(source / "web/other.lock", "other\n")
git(source, "init", "-q"), git(source, "add", "-A"), git(source, "commit", "-qm", "Start")
CONTROL or cli("git", "import", source)
put(source / "web/.gitattributes", "*.lock -merge\n"), git(source, "commit", "-qam", "Never merge yarn.lock either")
git(source, "check-attr", "merge", "--", PATH).endswith(": unset") or unset("Git would merge it")
imported = execute("git", "import", source)
imported.returncode == 0 or unset(imported)

ada, bob = ogv.connect(), agent(admin, "bob")
ada.latest(), bob.latest()
hers, his = ada.read(PATH), bob.read(PATH)
ada.land(hers.replace("<1>\n", "ADA\n"), message="Generate")
is_held = bob.land(his.replace("<18>\n", "BOB\n"), message="Generate").held
verdict(is_held or ".ogvrules" in imported.stdout + imported.stderr, f"held: {is_held}; the rules are", repr(ada.read(".ogvrules").text))
