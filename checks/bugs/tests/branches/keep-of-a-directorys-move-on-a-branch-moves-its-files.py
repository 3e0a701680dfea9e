"""A branch moves src to lib, while main moves src to pkg. Ada keeps the branch's side in each conflict.
Wrong: every decision succeeds, but the files stay in pkg. The move is dropped, and no result says so.
Right: keeping one of two renames gives "that name" (conflicts.md). With CONTROL=1 it all happens on main."""

from desk import *

main = up()
create(main, {"src/f": "f\n", "src/g": "g\n"})
name = "main" if CONTROL else main.start_branch("b").name
ada, bob = main.on(name), agent(main, "bob").on(name)
move = bob.sign(ogv.move_directory("src", "lib"), message="Move")
CONTROL or bob.send(move)
main.land(ogv.move_directory("src", "pkg"), message="Move")
CONTROL and bob.send(move)
main.latest()
need(ada.conflicts(), "no conflict")
results = []
while (conflicts := ada.conflicts()) and len(results) < 4:
    [held] = [it.edit for it in conflicts[0].contenders if not it.in_tree]
    results.append(ada.decide(conflicts[0], keep=held))
verdict(sorted(tree(ada)) == ["lib/f", "lib/g"], tree(ada), [(it.left, it.dropped) for it in results])
