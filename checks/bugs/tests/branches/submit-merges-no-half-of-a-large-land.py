"""A client drafts a change of several works for a branch, and ends when it has posted the first. Ada submits the branch.
Wrong: main gets some of its files. Right: it gets none, and all once the rest is posted."""

from desk import *

ada, http = up(), Http()
ada.start_branch("b")
files = [{"path": f"f{n}", "text": os.urandom(250_000).hex("\n", 50)} for n in range(16)]
first, *rest = http.sign(http("drafts", {"message": "Vendor", "create": files}, branch="b")[1])
merged = []
for works in [first], rest:
    status, answer = http("operations", {"operations": works})
    need(status == 200, (len(works), answer))
    run("submit", "b")
    merged.append(len(tree(ada)))
verdict(merged == [0, len(files)], merged)
