# Input: Ada moves lib to pkg. Bob, who has not seen that, adds lib/new, and syncs: at once, after a land that is held or not, or past a file that clashes.
# Wrong: the file lands alone in lib/, and nothing says so. Right: it follows. One that cannot is named, and what is ignored stays out.
from single import *

serve(); key("bob"); repo, wrong = ogv.connect(), {}
for way in ["sync", "held", "landed", "clash", "taken", "hidden", "ignored", "rule", "meant", "reverse"]:
    repo.land(*(ogv.create(f"{way}/lib/{n}", n + numbers(9)) for n in "ab"), ogv.create(f"{way}/.gitignore", "/lib/private\n/pkg/out\n"), message="Start")
    w = clone("w-" + way, "--key", ROOT / "bob.key"); lib, right, named = w / way / "lib", {"pkg/new"}, "lib/new"
    if way == "reverse":
        cli("mv", f"{way}/lib", f"{way}/pkg", cwd=w); repo.land(ogv.create(f"{way}/lib/new", "new\n"), message="Add"); right = {"lib/new"}
    else:
        if way in ("clash", "held"): repo.land(repo.read(f"{way}/lib/a").replace("<3>", "ada"), message="Edit")
        repo.land(ogv.move_directory(f"{way}/lib", f"{way}/pkg"), message="Rename")
        if way == "meant": cli("sync", cwd=w); repo.land(ogv.move_directory(f"{way}/pkg", f"{way}/other"), message="Again"); right, named = {"lib/new"}, ""
        lib.mkdir(exist_ok=True); put(lib / "new", "new\n")
    if way == "held": put(lib / "a", "a" + numbers(9).replace("<3>", "ada")); cli("land", "-m", "Add", cwd=w)["held"] or unset("not held")
    if way == "landed":
        for text in "new\n", "newer\n":
            put(lib / "new", text); cli("land", "-m", "Add", cwd=w); repo.latest(); named = ""
            repo.read(f"{way}/pkg/new").text == text or verdict(False, "it did not follow")
    if way == "clash": put(lib / "a", "a" + numbers(9).replace("<3>", "bob")); run("sync", cwd=w); (lib / "new").exists() or verdict(False, "it went ahead"); put(lib / "a", "a" + numbers(9))
    if way == "taken": repo.land(ogv.create(f"{way}/pkg/new", "hers\n"), message="Add"); right = {"pkg/new", "lib/new"}
    if way == "hidden": put(lib / "out", "out\n"); right, named = {"pkg/new", "lib/out"}, "lib/out"
    if way == "ignored": put(lib / "private", "private\n")
    if way == "rule": put(lib / ".gitignore", "own\n"); put(lib / "own", "own\n"); right = {"pkg/new", "pkg/.gitignore"}
    done = execute("sync", *["--merge"] * (way == "held"), cwd=w); cli("land", "-m", "Add", cwd=w); repo.latest()
    got = {it.path.removeprefix(way + "/") for it in repo.ls(way) if not it.path.endswith(("/a", "/b"))} - {".gitignore"}
    if way == "landed" and (lib.exists() or not (w / way / "pkg/new").exists()): wrong["copy"] = "the sync left it"
    if got != right or named not in done.stderr or repo.conflicts(way): wrong[way] = got, done.stderr
verdict(not wrong, wrong)
