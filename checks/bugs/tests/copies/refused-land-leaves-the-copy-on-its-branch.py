"""Bob has started the branch `draft`, and has unfinished work in his copy. He tries to land one other file on main, with `ogv land PATH --branch main`,
and is refused, as that path is protected. The hint tells him to make the change on a branch. He lands his unfinished file, with a plain `ogv land`.
Wrong: the refused land has put his copy on main, with no word of it, so the unfinished work lands in main.
Right: a land that is refused leaves the copy on its branch, or says that it has not. `CONTROL=1` leaves the refused land out."""


from desk import *

ada, work = up(), ROOT / "work"
create(ada, {"deploy/limits": "retries = 3\n", "app/cart.py": "total = 0\n"})
cli("protect", "deploy"), new_key("bob")
cli("clone", os.environ["OGV_URL"], work, who="bob")
cli("switch", "draft", "--new", cwd=work)
put(work / "app/cart.py", "total = UNFINISHED\n"), put(work / "deploy/limits", "retries = 5\n")

said = ""
if not CONTROL:
    refused = execute("land", "-m", "Retry more", "deploy/limits", "--branch", "main", cwd=work)
    need(refused.returncode == 1, refused)
    said = refused.stdout + refused.stderr
landed = execute("land", "-m", "Half of the cart", "app", cwd=work)
on_main = tree(ada)["app/cart.py"]
verdict("UNFINISHED" not in on_main or "main" in said, f"main has {on_main!r} after", [said, landed.stdout + landed.stderr])
