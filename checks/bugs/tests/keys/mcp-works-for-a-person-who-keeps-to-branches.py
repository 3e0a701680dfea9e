"""A person whose key is only for branches starts a branch, and runs `ogv mcp --branch` in her working copy, with no `--key`.
Wrong: every tool fails, even `read`, as "the new key would have more rights". Right: her agent lands on the branch.
With CONTROL=1 her key is limited to a path instead."""

# Known issue: If your key is only for branches, every tool of `ogv mcp --branch` started without `--key` fails, even `read`. [broken promise]

from clusterlab import *
from desk import Mcp

c = Cluster(*ONE).as_default()
c.import_files({"docs/a": "old\n"})
c.key("ada", *(("--write", "docs") if CONTROL else ("--branches-only",)))
copy = c.clone("ada")
cli("branch", "fix", who="ada")
answer = Mcp("--branch", "fix", cwd=copy).write("docs/b")
verdict(not answer["isError"], answer["content"][0]["text"])
