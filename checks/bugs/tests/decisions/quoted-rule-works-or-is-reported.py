"""`.ogvrules` has `"NEWS.md"=all`, quoted as in a shell. Two authors then append to that file.
Wrong: the rule does nothing, and nobody is told. Right: it works, or the land warns. `CONTROL=1` has no quotes."""

# Known issue: A rule with a quoted path in `.ogvrules`, such as `"NEWS.md"=all`, silently does nothing. [broken promise]

from office import *

start({"NEWS.md": "0\n"}, "ada", "bob")
put("ada/.ogvrules", "NEWS.md=all\n" if CONTROL else '"NEWS.md"=all\n')
done = execute("land", "-m", "Rules", cwd=ROOT / "ada")
at("bob", "sync")
for name in ("ada", "bob"):
    put(f"{name}/NEWS.md", f"0\n{name}\n")
    at(name, "land", "-m", "Add")
verdict(not conflicts() or "line 1" in done.stdout + done.stderr, done.stdout, done.stderr, tree())
