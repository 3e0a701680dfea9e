"""A fetch into `ogv/fix` is aborted, here as a bare transaction, and Git leaves the empty directory `refs/heads/ogv`.
Wrong: every export fails with "Is a directory". Right: it goes on, as Git itself does. `CONTROL=1` aborts `other/fix`."""

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G), put(G / "f", "f\n"), git(G, "add", "-A"), git(G, "commit", "-qm", "Start")
cli("git", "import", G), ogv.connect().land(ogv.create("a", "a\n"), message="Add")
name = "refs/heads/" + ("other" if CONTROL else "ogv")
steps = f"start\ncreate {name}/fix main\nprepare\nabort\n"
subprocess.run(["git", "-C", G, "update-ref", "--stdin"], input=steps, text=True, check=True, capture_output=True)
print("Git left it:", (G / ".git" / name).is_dir())
(G / ".git" / name).mkdir(exist_ok=True)
done = run("git", "export", G)
verdict(done.returncode == 0, done.stderr)
