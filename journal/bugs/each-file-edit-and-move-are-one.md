# A lone file's edit and move are one, with `each_file` too

Area: Whole changes

A tester of clients edited and moved one file with `each_file`. The edit was held, yet the file moved.

With no claim, a file's name and its lines are decided apart. A change to one file now keeps its claim, as in [the case of a delete](each-file-delete-splits-no-change.md), and at the same cost.

`checks/bugs/tests/whole/each-file-edit-and-move-are-one.py` shows it. Among several files it is still open: see `each-file-among-several-is-whole.py` beside it.
