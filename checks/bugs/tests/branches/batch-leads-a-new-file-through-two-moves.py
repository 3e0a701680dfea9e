"""Three branches are approved. The first moves `util` to `lib/util`, the second renames `lib` to `pkg`, and the third adds `util/new`.
Wrong: the queue merges them as one batch, and the file is alone in `lib/util`, while its directory is at `pkg/util`.
Right: it follows its directory, as it does if they are submitted in that order.
With CONTROL=1 they are."""

from desk import *

ada = up()
create(ada, {"util/a": "a\n", "lib/b": "b\n"})
bob = ogv.connect(key=new_key("bob"))
edits = ogv.move_directory("util", "lib/util"), ogv.move_directory("lib", "pkg"), ogv.create("util/new", "new\n")
for name, edit in zip("abc", edits, strict=True):
    bob.start_branch(name)
    bob.on(name).land(edit, message="Change")
    ada.approve(name)
    time.sleep(0.003)
[bob.submit(name) for name in "abc"] if CONTROL else cli("queue", "--once", "--as", "unit", "--", "true")
verdict(list(tree(ada)) == ["pkg/b", "pkg/util/a", "pkg/util/new"], list(tree(ada)))
