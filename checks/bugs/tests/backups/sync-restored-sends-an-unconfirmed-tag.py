"""A cluster dies while Ada runs `ogv tag` in her working copy, so it is not confirmed. A backup is restored, and she runs
`sync --restored URL`, and `sync`.
Wrong: neither sends or mentions the tag. Right: it is made, or a command names it. `CONTROL=1` has her run `tag` again."""

from clusterlab import *

c = Cluster(*PATIENT)
c.import_files({"f": "old\n"})
ada = c.clone("ada")
tag = "tag", "first-release", "--at", cli("sync", cwd=ada)["token"]
cli("bundle", "export", "1.bundle", "--url", c.url(), *PATIENT)
c.kill("west-1", "north-1")
status, answer = run(*tag, "--timeout", "10", cwd=ada)
status == 75 or unset(f"the tag's answer is final: {answer}")
c.admin("down")
c = Cluster(*ONE, "--restore", ROOT / "1.bundle", name="copy")
cli("cluster", "upgrade", c.dir)
runs = [execute("sync", *options, cwd=ada) for options in (["--restored", c.url()], [])]
said = str([it.stdout + it.stderr for it in runs])
any(it.returncode for it in runs) and unset(said)
CONTROL and cli(*tag[:2], cwd=ada)
verdict("first-release" in said + str(cli("tag", cwd=ada)), answer, said)
