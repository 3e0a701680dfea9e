"""In eight works, a branch puts a short line after each of a protected file's 90,000. It is approved and submitted.
Wrong: a minute later `submit` has not succeeded. Right: it is merged. CONTROL=1 adds as many bytes in 900 places."""

from desk import *

ada = up()
count, width = (900, 700) if CONTROL else (90_000, 0)
create(ada, {"src/f": numbers(count)})
cli("protect", "src")
bob = agent(ada, "bob")
work = bob.on(bob.start_branch("b").name)
for step in range(8):
    text = "".join(f"<{n}>\n" + f"+{n}{'x' * width}\n" * (n % 8 <= step) for n in range(count))
    work.land(work.read("src/f").write(text), message="Insert")
cli("approve", "b")
try:
    status, said = run("submit", "b", timeout=60)
except subprocess.TimeoutExpired:
    verdict(False, "it had not ended after a minute")
verdict(status == 0 and tree(ada)["src/f"] == text, said)
