"""A branch moves a file into a protected path, and main then gets a fix in that file.
Wrong: the branch has a conflict that calls the move a delete. `--all` gives the file twice, with the fix only at the old path,
and keeping the move loses the fix. No result names the other copy.
Right: the branch "has both changes" (branches.md), at once or after keeping all. With CONTROL=1 the path is not protected."""

from desk import *

main = up()
create(main, {"new/pay.py": "1\n2\n3\n"})
CONTROL or cli("protect", "src")
main.latest()
work = main.on(main.start_branch("b").name)
work.land(work.read("new/pay.py").move("src/pay.py"), message="Move")
main.land(main.read("new/pay.py").append("fix\n"), message="Fix")
left = [work.decide(it, keep_all=True).left for it in work.conflicts()]
verdict(tree(work) == {"src/pay.py": "1\n2\n3\nfix\n"} or any(left), tree(work), left)
