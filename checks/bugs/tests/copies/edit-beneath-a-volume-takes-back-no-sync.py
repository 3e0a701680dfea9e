"""A sync on a volume brings Ada's line at the end of a file. After the volume has gone, Bob adds his own to the old file beneath.
Right: Ada's line stays. Once a directory has had her line, his edits there land. CONTROL=1 mounts nothing."""

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
create(ada, {f"src/{name}": f"{name}\n" for name in "abc"})
new_key("bob"), cli("clone", os.environ["OGV_URL"], work, who="bob")
shutil.copytree(work / "src", ROOT / "volume")


def on_the_volume(command):
    CONTROL or subprocess.run(["mount", "--bind", ROOT / "volume", work / "src"], check=True)
    cli(command, cwd=work)
    CONTROL or subprocess.run(["umount", work / "src"], check=True)


def add(line):
    time.sleep(0.05)  # The edit is later than the sync.
    put(work / "src/a", (work / "src/a").read_text() + line)
    return cli("land", "-m", "Add", cwd=work)


ada.land(ada.read("src/a").append("Ada's\n"), message="Add"), on_the_volume("sync")
said = add("Bob's\n")
"Ada's" in tree(ada)["src/a"] or verdict(False, said, tree(ada))
cli("sync", "--discard", "src/a", cwd=work), on_the_volume("status")
said = add("Again\n")
verdict(tree(ada)["src/a"].endswith("Again\n"), said, tree(ada))
