# Input: Ann moves `src` to `lib`. While that is landing, Bob runs `ogv land` in a working copy with one new file, `src/new.py`. No fault.
# Happens: both are told "Landed". The tree has `src/new.py` alone in the old directory, with no conflict and nothing in `left`.
# Right: conflicts.md: a file that is added while the move is landing is taken along, and one that is added afterwards is held.
from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

cluster = Cluster("--round-trips", "60,100,150")
urls = cluster.urls()
ann, behind, tries = cluster.agent("ann", urls["east"]), [], 12
for n in range(tries):
    ann.land(ogv.create(f"p{n}/src/a.py", "a\n"), ogv.create(f"p{n}/src/b.py", "b\n"), message="Start")
    cli("clone", urls["west"], ROOT / f"copy{n}", "--only", f"p{n}")
    (ROOT / f"copy{n}/p{n}/src/new.py").write_text("new\n")
    with ThreadPoolExecutor() as pool:
        move = pool.submit(ann.land, ogv.move_directory(f"p{n}/src", f"p{n}/lib"), message="Move")
        time.sleep(2 if CONTROL else 0.02 * n)
        added = cli("land", "-m", "Add", cwd=ROOT / f"copy{n}")
    ann.latest()
    paths = [entry.path for entry in ann.ls(f"p{n}")]
    if f"p{n}/lib/a.py" in paths and f"p{n}/src/new.py" in paths and not ann.conflicts(f"p{n}"):
        behind.append(
            {
                "tree": paths,
                "held": [move.result().held, added["held"]],
                "left": [*move.result().left, *added["left"]],
            }
        )
verdict(not behind, f"{len(behind)} of {tries} stayed behind {behind[:1]}")
