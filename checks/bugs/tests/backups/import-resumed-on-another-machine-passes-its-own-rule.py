"""A bundle has a rule for `src`, 1,500 other lands, and a reviewed merge into `src`. Its import into a restored copy is killed once
it has brought the rule, and is run again with another `OGV_HOME`.
Wrong: it is refused, for the rule that it has brought itself. Right: it ends with the bundle's tree. `CONTROL=1` keeps the home."""

# Known issue: If you interrupt a `bundle import` and run it again with another `OGV_HOME`, a protection rule that it brought itself can refuse it. Give `--override-rules`. [broken promise, race]

from rescue import *

serve("ada")
ada = who("ada")
ada.land(ogv.create("src/f", "old\n"), message="Start")
cli("bundle", "export", "1.bundle"), cli("protect", "src")
for n in range(1500):
    ada.land(ogv.create(f"docs/{n}", "text\n"), message="More")
ada.start_branch("work", message="Work")
ada.on("work").land(ada.on("work").read("src/f").write("new\n"), message="Work")
cli("approve", "work"), cli("submit", "work"), cli("bundle", "export", "2.bundle")
use_restored("1.bundle")
admin = ogv.connect()
importing = spawn(OGV, "bundle", "import", ROOT / "2.bundle", stdout=subprocess.DEVNULL)
until(lambda: admin.latest() and admin.rules(), 60, 0.002) or unset("the rule never came")
importing.kill(), importing.wait()
home = {"OGV_HOME": str(ROOT / ("home" if CONTROL else "other"))}
answer = run("bundle", "import", "2.bundle", "--key", ROOT / "home/key.json", env=home)
verdict(cli("digest")["tree"] == cli("replay", "2.bundle")["tree"], answer)
