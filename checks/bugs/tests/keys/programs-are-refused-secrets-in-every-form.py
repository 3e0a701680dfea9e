# Input: Python and HTTP offer a key file as a rewrite, an addition and a merge, and a password under a nested ignore rule.
# Right: each is refused. An ignored file with no sign of a secret lands, and so does a secret that a `!` rule exempts.
from single import *

url = serve().url
fill({"a": "{\n}\n", "b": "b\n", "app/.gitignore": "/db.yml\n*.out\n"})
text, repo, wrong = key("spare").read_text(), ogv.connect(), []
old = repo.read("b")
repo.land(old.write("one\n"), message="One")
conflict = repo.conflict(repo.land(old.write("two\n"), message="Two").conflicts[0])
password = ogv.create("app/db.yml", "password: dummy\n")
for name, call in {
    "rewrite": lambda: repo.land(repo.read("a").write(text), message="Key"),
    "append": lambda: repo.land(repo.read("a").append(text), message="Key"),
    "sign": lambda: repo.sign(ogv.create("c", text), message="Key"),
    "merge": lambda: repo.decide(conflict, content=text),
    "ignored": lambda: repo.land(password, message="Password"),
    "ignored by the same change": lambda: repo.land(
        ogv.create(".gitignore", ".env\n"), ogv.create(".env", "A=1\n"), message="Both"
    ),
}.items():
    with contextlib.suppress(ogv.Error):
        call()
        wrong.append(name)
for path, content in (("c", text), ("app/db.yml", "password: dummy\n")):
    status, _ = Http(url).call("/v1/drafts", {"message": "New", "create": [{"path": path, "text": content}]})
    status == 200 and wrong.append(f"HTTP {path}")
repo.land(ogv.create("app/run.out", "42\n"), message="Output")
repo.land(repo.read("app/.gitignore").append("!/db.yml\n"), password, message="Shared")
verdict(not wrong, wrong)
