# Input: a held change puts a file (or link) at `gen`, where someone has meanwhile landed a directory of 1,200 files. It is kept.
# Wrong: "Not decided… someone else changed the same lines", however often it is looked at and tried. Only the first 1,000 files are read.
# Right: it is taken, or the refusal names the limit. CONTROL=1 has 900 files.
from single import *

serve()
fill({"a.txt": "one\n"})
one, two = clone("one"), clone("two")
write(one, {f"gen/{n}": f"{n}\n" for n in range(900 if CONTROL else 1200)})
cli("land", "-m", "a directory", cwd=one)
write(two, {"gen": "a file\n", "a.txt": "two\n"})
held = cli("land", "-m", "a file", cwd=two)
for _ in range(2):
    run("conflicts")
    done = run("decide", held["conflicts"][0], "--keep", held["op"])
    if "same lines" not in done.stdout:
        break
verdict("same lines" not in done.stdout, repr(done.stdout[:120]))
