"""Four agents each add one line to one file, on branches of their own. A queue merges them, while a mirror keeps up.
git.md: "`git blame` agrees with `ogv blame` on nearly all lines".
Wrong: Git credits all four lines to one agent. Right: each has its own. With CONTROL=1 the queue merges one branch at a time.
"""

from desk import *

ada = up()
create(ada, {"f": numbers(40)})
new_key("ci", "--agent")
cli("protect", "f", "--test", "unit", "--tester", "ci")
queue = lambda: cli("queue", "--as", "unit", "--once", "--", "true", who="ci")
spawn(OGV, "git", "export", ROOT / "m.git", "--follow", stdout=subprocess.PIPE).stdout.readline()

names = ["bob", "cy", "dan", "eve"]
for n, name in enumerate(names):
    client = agent(ada, name)
    client.start_branch(name)
    work = client.on(name)
    work.land(work.read("f").splice(8 * n + 4, 8 * n + 4, f"{name}\n"), message="Add a line")
    cli("approve", name)
    CONTROL and queue()
queue()
text = tree(ada)["f"]
need(all(name in text for name in names), "the queue did not merge them")
need(until(lambda: git("m.git", "show", "ogv:f") == text.strip(), 60), "the mirror lacks the merge")
blame = git("m.git", "blame", "--line-porcelain", "ogv", "--", "f").splitlines()
authors = dict(zip(text.split(), (it[7:] for it in blame if it.startswith("author "))))
verdict(all(authors[name] == name for name in names), {name: authors[name] for name in names})
