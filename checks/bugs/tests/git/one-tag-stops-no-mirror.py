"""Ada makes the tag `v1`, a tag with a name of 300 bytes, and then `v2`. A mirror runs with `--follow --tags`, and is
started again afterwards. ogv allows a name of 1,024 bytes, but Git keeps a tag in a file of that name.

Wrong: from then on every round fails with "is locked, or has moved meanwhile", and prints no line, so the manual's recipe
pushes nothing more. `v2` never reaches Git. A new mirror exits at once, and as tags cannot be removed, always will.
Right: a name that Git cannot have is listed under `not_tagged`, or is refused by `ogv tag`, and the rest goes on.
CONTROL=1: the name has 200 bytes.
"""

# Known issue: A tag whose name is too long for Git, such as 300 bytes, permanently breaks mirroring with `--tags`. [crash or hang]

from single import *

serve()
fill({"a": "a\n"})
ada = ogv.connect(key=key("ada"))


def follow(name):
    command = [OGV, "--json", "git", "export", ROOT / "m.git", "--follow", "--tags"]
    return start(command, stdout=open(ROOT / name, "w"), stderr=open(ROOT / f"{name}.err", "w"))


said = lambda name: (ROOT / name).read_text()
has = lambda tag: tag in git("m.git", "tag").split()
cli("tag", "v1")
mirror = follow("first")
until(lambda: said("first") and has("v1"), 60) or unset("the mirror did not start")
run("tag", "v1-" + "x" * (197 if CONTROL else 297), who="ada")
ada.land(ada.read("a").append("fix\n"), message="Fix")
cli("tag", "v2")
until(lambda: "fix" in git("m.git", "show", "ogv:a"), 30)
is_told = until(lambda: git("m.git", "rev-parse", "ogv") in said("first") and has("v2"), 15)
mirror.kill(), mirror.wait()
again = follow("second")
until(lambda: said("second") or again.poll() is not None, 30)
verdict(
    is_told and again.poll() is None,
    f"the fix was announced and v2 made: {is_told}; a new mirror's status: {again.poll()};",
    (said("second") + said("second.err")).replace("x" * 100, ""),
)
