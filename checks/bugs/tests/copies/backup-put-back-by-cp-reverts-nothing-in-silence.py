"""Bob has an old checkout with an edit of his own. Ada lands six fixes in that file. He clones afresh, and carries his work over
with a plain `cp`. Right: the fixes stay. `CONTROL=1` uses `cp -p`."""

from desk import *

ada = up()
create(ada, {"f": numbers(9)}), new_key("bob")
cli("clone", os.environ["OGV_URL"], "old", who="bob")
put(ROOT / "old/f", numbers(9).replace("<2>", "Bob's"))
for step in range(6):
    ada.land(ada.read("f").append(f"fix {step}\n"), message="Fix")
time.sleep(0.05)
cli("clone", os.environ["OGV_URL"], "fresh", who="bob")
time.sleep(0.05)  # The copy is later than the clone.
subprocess.run(["cp", *["-p"] * CONTROL, ROOT / "old/f", ROOT / "fresh/f"], check=True)
status, said = run("land", "-m", "Mine", cwd=ROOT / "fresh")
verdict((left := tree(ada)["f"].count("fix")) == 6, left, "of 6 fixes are left", said)
