# Input: `ogv tag` in a copy that has a local change, has landed it, is behind, and is pinned.
# Right: it names the copy's tree, or is refused until `--at` says which is meant. Reads in the pinned copy show its cut, unless given `--at now`.
from single import *

serve()
fill({"a": "one\n"})
w, repo, got = clone("w"), ogv.connect(), []


def tag(*options):
    name = f"v{len(got)}"
    is_refused = run("tag", name, *options, cwd=w).returncode
    got.append("refused" if is_refused else cli("cat", "a", "--at", name)["text"].strip())


put(w / "a", "two\n")
tag()
cli("land", "-m", "Two", cwd=w)
tag()
repo.latest()
repo.land(repo.read("a").write("three\n"), message="Three")
tag()
tag("--at", (w / ".ogv/token").read_text().strip())
tag("--at", "now")
put(w / "b", "b\n")
tag("--at", cli("land", "-m", "On top of what it lacks", cwd=w)["token"])
cli("sync", "--at", "v1", cwd=w)
tag()
got += [cli("cat", "a", *options, cwd=w)["text"].strip() for options in ([], ["--at", "now"])]
verdict(" ".join(got) == "refused two refused two three refused two two three", got)
