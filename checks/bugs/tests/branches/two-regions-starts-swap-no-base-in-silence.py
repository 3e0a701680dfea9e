"""With `regional` placement, the west is cut off. Ada starts a release line from v1, and Bob one of that name from v2.
Wrong: after the heal they are one branch, on one of the tags. One author's tree has changed, and no conflict says so.
Right: each keeps its tag, or is refused with a way on that works, in a working copy too. CONTROL=1 starts both from v1.
"""

from clusterlab import *

confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.land(ogv.create("f", "v1"), message="Start"), ada.tag("v1")
ada.land(ada.read("f").write("v2"), message="Go on"), ada.tag("v2")
bob.latest(), bob.tags()
cli("cluster", "cut", c.dir, "west")
until_apart(ada, bob)
started = []
for repo, tag in (ada, "v1"), (bob, "v1" if CONTROL else "v2"):
    with contextlib.suppress(ogv.Error):
        repo.start_branch("hotfix", from_tag=tag)
        started.append((repo.on("hotfix"), tag))
started or unset("nobody could start it")
fixes = [work.land(ogv.create(tag, "fix\n"), message="Fix").op for work, tag in started]
cli("clone", os.environ["OGV_URL"], ROOT / "copy", "--branch", "hotfix")
cli("cluster", "heal", c.dir)
until_healed(ada, bob)

got = []
for (work, tag), fix in zip(started, fixes, strict=True):
    try:
        work.read("f")
    except ogv.Error as error:
        fix[:12] in error.hint or verdict(False, error)
        work = ada.on(ada.start_branch(f"hotfix-{tag}", from_tag=tag).name)
        work.pick(fix)
    got.append((tag, {it.path: it.text for it in work.checkout()}))
cli("switch", "main", cwd=ROOT / "copy")
ada.close_branch("hotfix")
verdict(all(files == {"f": tag, tag: "fix\n"} for tag, files in got), got)
