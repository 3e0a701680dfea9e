"""The admin's ogv key file is committed to Git by mistake, and imported.
Wrong: it lands with no word, and any key can read the secret for good. Right: it is left out, or the import is refused.
`CONTROL=1` imports the same directory with `ogv import`."""

# Known issue: UNWRITTEN import-lands-no-key-file [security]

from single import *

serve()
G, secret = ROOT / "g", (ROOT / "home/key.json").read_text()
git(ROOT, "init", "-q", "-b", "main", G)
write(G, {"readme": "Shop\n", "ci/deploy.json": secret})
git(G, "add", "-A"), git(G, "commit", "-qm", "Start")
done = run("import", G) if CONTROL else run("git", "import", G)
key("reader", "--read-only")
verdict(run("cat", "ci/deploy.json", who="reader").stdout != secret, "the import said:", done.stdout, done.stderr)
