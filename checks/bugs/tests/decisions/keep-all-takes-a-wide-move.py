# Input: a move of a directory of 70 files is held, because one of its new paths was taken. Then `decide --all`.
# Wrong: the final error `invalid`, which tells the user to read the whole file. The client read the moved files without their lines.
# Right: it takes the change and joins the two files, as the table of choices says. It does with 60 files.
from stress import *

up()
repo = ogv.connect()
repo.land(*[ogv.create(f"old/{n}", f"text {n}\n") for n in range(60 if CONTROL else 70)], message="Add")
mover = agent(repo, "mover")
change = mover.sign(ogv.move_directory("old", "new"), message="Move")
repo.land(*[ogv.create(f"new/{n}", "taken\n") for n in (7, 8)], message="Add")
(conflict,) = mover.send(change).conflicts
run("conflicts")
done = run("decide", conflict, "--all")
verdict(
    run("cat", "new/7").stdout == "taken\ntext 7\n",
    f"exit status {done.returncode}: {done.stderr or done.stdout}",
)
