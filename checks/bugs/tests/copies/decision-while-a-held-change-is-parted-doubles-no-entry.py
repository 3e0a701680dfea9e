# Input: Bob's held change has an entry of a list, and an edit that nobody contests. He parts it with `--each-file`, just as Ada keeps it.
# Right: at every offset between the two, each of those lines is in its file once.
from desk import *

ada = up_for_second_lands()
create(ada, {".ogvrules": "*.list=all\n"})
for attempt in range(10):
    f, g, entries, copy = f"{attempt}/f", f"{attempt}/g", f"{attempt}/a.list", ROOT / f"copy{attempt}"
    create(ada, dict.fromkeys([f, g, entries], "1\n"))
    cli("clone", up.nodes[0]["url"], copy, "--only", attempt, who="bob")
    ada.land(ada.read(f).append("ADA\n"), message="Ada")
    for path in f, g, entries:
        put(copy / path, "1\nBOB\n")
    cli("land", "-m", "First", cwd=copy)["held"] or unset("the first land is not held")
    ada.latest()
    conflict = ada.conflict(ada.conflicts(f)[0].id)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    land = spawn(OGV, "land", "-m", "Second", "--each-file", cwd=copy, **pipes)
    time.sleep(0.1 * attempt)
    ada.decide(conflict, keep_all=True)
    said = land.communicate()[0]
    counts = [tree(ada, path)[path].count("BOB") for path in (f, g, entries)]
    print(said, counts)
    if counts not in ([0, 1, 1], [1, 1, 1]):
        verdict(False, said, counts)
verdict(True)
