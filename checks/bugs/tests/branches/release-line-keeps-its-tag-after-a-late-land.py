"""Ada starts `release/1.0` but forgets `--from`. Bob's program reads a file there. Ada closes the branch, starts it again from the tag `v1.0`, and lands a fix.
Seconds later Bob lands his edit. Ada tags `v1.0.1` on the release line.
Wrong: Bob's land turns the release line into a branch that follows main, with no word to anyone. So `v1.0.1` has main's unreleased work, for good.
Right: the line stays on `v1.0`, whether Bob's edit is refused or taken. `CONTROL=1` lets Bob call `latest` before he lands."""


from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"VERSION": "1.0\n", "notes": "notes\n"})
ada, NAME = c.client("ada"), "release/1.0"
ada.tag("v1.0")
ada.land(ogv.create("unreleased", "for 2.0\n"), message="Start on 2.0")

cli("branch", NAME, who="ada")
bob = c.client("bob").on(NAME)
notes = bob.read("notes")
cli("close", NAME, who="ada")
cli("branch", NAME, "--new", "--from", "v1.0", who="ada")
ada.latest()
ada.on(NAME).land(ada.on(NAME).read("VERSION").write("1.0.1\n"), message="1.0.1")
(ada.branch(NAME).base, "unreleased" in tree(ada.on(NAME))) == ("v1.0", False) or unset("it is no release line")
time.sleep(3)

CONTROL and bob.latest()
with contextlib.suppress(ogv.Error):
    bob.land(notes.replace("notes", "better notes"), message="Notes")

cli("tag", "v1.0.1", "--branch", NAME, who="ada")
base, paths = cli("branch", NAME)["base"], [it["path"] for it in cli("ls", "--at", "v1.0.1")["files"]]
verdict(base == "v1.0" and "unreleased" not in paths, f"the line's base is {base}, and v1.0.1 has {paths}")
