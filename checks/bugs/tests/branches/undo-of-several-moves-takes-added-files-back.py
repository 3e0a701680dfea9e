"""On a branch, Bob moves `src` to `lib` and that to `app`, and `docs` into `book`, which main has. Ada adds a file after each move.
All of Bob's work is undone, and the branch is submitted.
Wrong: a file stays in `lib` or `app`, or leaves `book`. Right: only those in directories that his moves had made go back."""

from desk import *

ada = up()
create(ada, {"src/old": "old\n", "docs/guide": "guide\n", "book/cover": "cover\n"})
ada.start_branch("b")
bob = agent(ada, "bob")
for old, new in ("src", "lib"), ("lib", "app"), ("docs", "book"):
    bob.latest(), bob.on("b").land(ogv.move_directory(old, new), message="Move"), ada.latest()
    create(ada.on("b"), {f"{new}/in-{new}": "new\n"})
cli("undo", "--author", "bob", "--branch", "b")
cli("submit", "b")
paths = set(tree(ada))
verdict(paths == {"src/old", "src/in-lib", "src/in-app", "docs/guide", "book/cover", "book/in-book"}, paths)
