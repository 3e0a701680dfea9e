"""A mirror keeps the old version of a file that needs a filter, and is stopped. Later someone runs a plain `git export`.
Wrong: it exits with 0 and an empty `rejected`, and its commit still has the old file.
Right: the commit has its cut's tree, or the export is refused or names the file.
`CONTROL=1` runs no mirror, and the export is then refused."""

# Known issue: After a mirror skips an update to a file that needs a filter, a plain `git export` silently keeps the outdated version too. [wrong answer]

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
write(G, {".gitattributes": "*.ipynb filter=nbstripout\n", "model.ipynb": "rate = 1\n"})
git(G, "add", "-A"), git(G, "commit", "-qm", "Start")
cli("git", "import", G), repo.latest()
repo.land(repo.read("model.ipynb").write("rate = 2\n"), ogv.create("news", "A new rate\n"), message="Fix")
if not CONTROL:
    mirror = start([OGV, "git", "export", G, "--follow"], stdout=subprocess.PIPE)
    mirror.stdout.readline() or unset("the mirror did not start")
    mirror.terminate(), mirror.wait()
repo.land(ogv.create("later", "x\n"), message="Later")
done = run("--json", "git", "export", G)
if done.returncode or "model.ipynb" in done.stdout + done.stderr:
    verdict(True, done.stdout, done.stderr)
has = git(G, "show", "ogv:model.ipynb")
verdict(has == "rate = 2", f"the commit has {has!r}, and the export said", done.stdout, done.stderr)
