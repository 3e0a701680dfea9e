# Input: `api` was once moved to `attic`, and made anew. Bob's change adds a file there, and is held, as `api` moves to `service` first. That history is imported into an older copy, and his change is kept.
# Right: the file is in `service`. CONTROL=1 keeps it in the original.
from rescue import *

serve("ada", "bob")
cli("bundle", "export", "early.bundle")
ada = who("ada")
ada.land(ogv.create("api/a", "1\n"), ogv.create("g", "1\n"), message="start")
ada.land(ogv.move_directory("api", "attic"), message="long ago")
ada.land(ogv.create("api/b", "1\n"), message="a new api")
time.sleep(1.2)
bob = Caller(server.url, f"{server.dir}/ca.pem", f"{ROOT}/bob.key")
edit = {"path": "g", "at": bob.answer("latest")["token"], "text": "2\n"}
draft = bob.answer("drafts", {"message": "m", "create": [{"path": "api/n", "text": "n\n"}], "change": [edit]})
ada.land(ogv.move_directory("api", "service"), message="rename")
posted = bob.answer("operations", {"operations": bob.signed(draft["operations"]), "outcome": True})
posted["outcome"]["held"] or unset("not held")
if not CONTROL:
    cli("bundle", "export", "late.bundle")
    use_restored("early.bundle")
    cli("bundle", "import", "late.bundle")
repo = who("bob")
(conflict,) = repo.conflicts()
repo.decide(conflict, keep="bob")
paths = [entry.path for entry in repo.ls()]
verdict("service/n" in paths, paths)
