# Ada edits lib/a and moves it to out/a. Bob has cloned only lib, and his edit of that line is held. He does as the commands say, twice.
# Right: he is given both sides to merge, or a step that does not lead back. With CONTROL=1, she moves it to lib/c.
from single import *

serve()
repo = ogv.connect()
repo.land(*(ogv.create(f"lib/{n}", n + numbers(9)) for n in "ab"), message="Start")
w = clone("w", "--only", "lib", "--key", key("bob"))
repo.land(repo.read("lib/a").replace("<3>", "ada"), message="Edit")
repo.land(repo.read("lib/a").move("lib/c" if CONTROL else "out/a"), message="Move")
put(w / "lib/a", "a" + numbers(9).replace("<3>", "bob"))
cli("land", "-m", "Edit", cwd=w)["held"] or unset("not held")
for _ in range(2):
    synced = run("sync", "--merge", cwd=w).stderr
    "land it first" in synced or verdict(True, synced)
    landed = run("land", "-m", "Edit", cwd=w).stdout
    landed.startswith("Held") or verdict(True, landed)
verdict(False, synced, landed)
