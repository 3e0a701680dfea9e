"""A launcher makes each agent's working copy from one template, with `cp -al`. Editors replace files, so the links part.
Ann lands a new limit. Bob, who has touched only the manual, lands too.
Wrong: the copies still share `.ogv/index`, so his old file counts as his edit. He takes her change back, with no conflict.
Right: her limit stays, if need be because a command was refused. `CONTROL=1` copies with `cp -a`."""

from desk import *

ada = up()
create(ada, {"limits.toml": "retries = 3\n", "manual.md": "Read me.\n"})
new_key("ann"), new_key("bob")
cli("clone", os.environ["OGV_URL"], "template")
for copy in ("hers", "his"):
    subprocess.run(["cp", "-a" if CONTROL else "-al", "template", copy], cwd=ROOT, check=True)


def save(path, text):
    put("saving", text)
    os.replace(ROOT / "saving", ROOT / path)


save("hers/limits.toml", "retries = 5\n"), save("his/manual.md", "Read me first.\n")
status, answer = run("land", "-m", "Retry more", cwd=ROOT / "hers", who="ann")
status and verdict("link" in json.dumps(answer), answer)
said = execute("land", "-m", "Manual", cwd=ROOT / "his", who="bob")
now = tree(ada)
verdict(now["limits.toml"] == "retries = 5\n", now, said.stdout + said.stderr)
