"""A tree is exported, and the repository is published as plain files: `git update-server-info`, and any web server.

Wrong: `git clone` of that fails with "Unable to find" the branch's commit. The export's packs are named `ogv-HASH.pack`,
and Git's client, like go-git, takes only those named `pack-HASH.pack`.
Right: the clone has the tree, as it had with the exports of 0.3.
CONTROL=1: `git gc` runs first, which gives the objects a pack of Git's own.
"""

# Known issue: An exported Git repository served as plain web files cannot be cloned until `git gc` runs, because its packs are named `ogv-HASH.pack`. [broken promise]

from single import *

serve()
fill({"a": "a\n"})
cli("git", "export", ROOT / "m.git")
CONTROL and git("m.git", "gc", "-q")
git("m.git", "update-server-info")
(port,), quiet = free_ports(1), dict.fromkeys(("stdout", "stderr"), subprocess.DEVNULL)
start([sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", ROOT / "m.git", port], **quiet)
until(lambda: is_listening(port), 30) or unset("the web server did not start")
command = ["git", "-c", "http.proxy=", "clone", "-q", f"http://127.0.0.1:{port}/", ROOT / "clone"]
done = subprocess.run(command, capture_output=True, text=True, timeout=60)
verdict(done.returncode == 0 and (ROOT / "clone/a").read_text() == "a\n", done.stderr)
