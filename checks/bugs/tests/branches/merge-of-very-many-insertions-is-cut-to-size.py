"""In eight works, a branch puts a new line after each of a file's 90,000.
Wrong: `submit` is refused, as an operation has over 8 MiB. Right: it is merged. CONTROL=1 adds as many bytes in 900 places."""

from desk import *

ada = up()
count, width = (900, 6600) if CONTROL else (90_000, 60)
create(ada, {"f": numbers(count)})
ada.start_branch("b")
work = ada.on("b")
for step in range(8):
    text = "".join(f"<{n}>\n" + f"+{n}{'x' * width}\n" * (n % 8 <= step) for n in range(count))
    work.land(work.read("f").write(text), message="Insert")
said = run("submit", "b")
verdict(tree(ada)["f"] == text, said)
