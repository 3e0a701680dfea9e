# Input: a new .npmrc has `//registry.example/:_authToken = abc123`. npm reads INI, which allows the spaces.
# Without the fix: `land` takes it, and history keeps it for good.
# Right: working-copies.md: "an .npmrc with a token" is skipped unless named. CONTROL=1 leaves the spaces out.
from single import *

serve()
fill({"a.txt": "one\n"})
copy = clone("copy")
write(
    copy, {"a.txt": "two\n", ".npmrc": f"//registry.example/:_authToken{'=' if CONTROL else ' = '}abc123\n"}
)
cli("land", "-m", "two", cwd=copy)
landed = run("cat", ".npmrc").stdout
verdict(not landed, f"the repository has {landed!r}")
