"""In eight works, a branch adds 7 MB in one place of a file, and 8 MB in a thousand others.
Wrong: `submit` tries until its time is up, and fails with "the merge differs from its branch". Right: it is merged.
CONTROL=1 leaves out the long insertion."""

from desk import *

ada = up()
create(ada, {"f": numbers(1000)})
ada.start_branch("b")
work = ada.on("b")
for step in range(8):
    lines = [f"<{n}>\n" + f"+{n}{'x' * 8000}\n" * (n % 8 <= step) for n in range(1000)]
    lines[8] += "".join(f"h{n}{'y' * 999}\n" for n in range(0 if CONTROL else 1000 * step))
    work.land(work.read("f").write("".join(lines)), message="Insert")
said = run("submit", "b")
verdict(tree(ada)["f"] == "".join(lines), said)
