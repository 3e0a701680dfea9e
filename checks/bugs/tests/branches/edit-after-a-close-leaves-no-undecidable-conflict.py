"""Bob adds a file on a branch, which Ada closes. He edits that file, starts the branch again as the refusal advises, and lands.
Wrong: the land is held in a conflict that nothing closes. `decide --keep`, `decide --drop` and `undo` are all refused, so the
branch can never be submitted. Right: the land is refused, or it lands, or its conflict can be closed.
`CONTROL=1` puts the file on main first."""


from desk import *

ada, work = up(), ROOT / "work"
create(ada, {"README": "Shop\n"} | ({"tax.py": "RATE = 0\n"} if CONTROL else {}))
new_key("bob")
cli("clone", os.environ["OGV_URL"], work, who="bob")
put("work/tax.py", "RATE = 7\n")
cli("land", "-m", "Add tax", "--branch", "tax", cwd=work)
cli("close", "tax")

put("work/tax.py", "RATE = 9\n")
cli("branch", "tax", "--new", cwd=work)
status, landed = run("land", "-m", "Raise it", cwd=work)
if status:
    verdict((work / "tax.py").read_text() == "RATE = 9\n", "refused:", landed)
conflicts, refusals = lambda: cli("conflicts", "--branch", "tax")["conflicts"], []
for conflict in conflicts():
    for way in (["decide", conflict["id"], "--keep", "bob"], ["decide", conflict["id"], "--drop"], ["undo", landed["op"]]):
        if conflicts():
            refusals.append(execute(*way, cwd=work).stderr.split("\n")[0])
verdict(not conflicts(), refusals)
