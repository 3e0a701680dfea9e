"""Ada's change to two files is held, in a cluster whose regions are far apart. She runs `sync --merge` at once, as the hint says.
Wrong: it says "Updated 2 files", and both have the tree's version: no markers, none of her lines, and no word that her work
has left them. For a moment after "Held" the change is pending again, and such a change is not recalled.
Right: `sync --merge` makes the held change a local one again, or fails and touches nothing.
CONTROL=1 waits 5 s before the sync."""

from clusterlab import *

c = Cluster("--round-trips", "500,500,500")
c.import_files({"a": "old\n", "b": "old\n"})
bob, ada = c.client("bob"), c.clone("ada")
bob.land(bob.read("a").append("bob\n"), message="Bob")
put(f"{ada}/a", "old\nada\n"), put(f"{ada}/b", "old\nada\n")
cli("land", "-m", "Ada", *PATIENT, cwd=ada)["held"] or unset("the land is not held")
CONTROL and time.sleep(5)
done = execute("sync", "--merge", *PATIENT, cwd=ada)
files = [get(f"{ada}/{path}") for path in "ab"]
verdict(all("ada" in text for text in files), f"it says {done.stdout + done.stderr!r}, and her files are {files}")
