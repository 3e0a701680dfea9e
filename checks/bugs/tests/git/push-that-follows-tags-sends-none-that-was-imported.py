"""A clone with `push.followTags` has an annotated tag that ogv has imported.
Wrong: each push lands, and fails for that tag. Right: it succeeds. CONTROL=1 leaves the setting out."""

from pushing import *

ada = up()
git(ROOT, "init", "-q", "-b", "main", "old"), put("old/f", "f\n"), git("old", "add", "-A"), git("old", "commit", "-qm", "Start")
git("old", "tag", "-am", "First release", "v1.0"), git(ROOT, "clone", "-q", "--bare", "old", MIRROR)
cli("git", "import", MIRROR, "--tags"), export("--tags")
bob = Clone("bob")
CONTROL or bob("config", "push.followTags", "true")
bob.commit({"g": "g\n"})
said = bob.run("push")
verdict(said[0] == 0, said, "main has", sorted(files_of(ada)))
