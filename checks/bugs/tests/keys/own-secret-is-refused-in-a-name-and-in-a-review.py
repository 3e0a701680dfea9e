"""An agent's own secret gets into a file's name, a branch's, a tag's, a label, and the message of each kind of act.
Wrong: one is saved, and every reader has the key. Right: all are refused, as in a file's text or a change's message."""

from single import *

serve()
fill({"a": "a\n"})
ada, bob = ogv.connect(key=key("ada")), key("bob")
secret = json.loads(Path(bob).read_text())["secret"]
ada.start_branch("fix"), ada.on("fix").land(ogv.create("b", "b\n"), message="Add")
words = ("-m", f"KEY={secret}")
commands = {
    "rejection": ("reject", "fix", *words),
    "approval": ("approve", "fix", *words),
    "merge": ("submit", "fix", *words),
    "tag's name": ("tag", secret),
}
answers = {name: run("--key", bob, *command) for name, command in commands.items()}
missed = {name: it.stderr for name, it in answers.items() if "your private key" not in it.stderr}
repo, labelled = ogv.connect(key=bob), ogv.connect(key=bob, labels={"env": secret.upper()})
calls = {
    "name": lambda: repo.land(ogv.create(f"{secret}.log", "c\n"), message="Add"),
    "name on a branch": lambda: repo.on("fix").land(ogv.create(f"logs/{secret}", "c\n"), message="Add"),
    "move": lambda: repo.land(repo.read("a").move(secret), message="Move"),
    "branch": lambda: repo.start_branch(secret),
    "label": lambda: labelled.land(ogv.create("c", "c\n"), message="Add"),
}
for name, call in calls.items():
    try:
        missed[name] = call()
    except ogv.Error as error:
        "your private key" in str(error) or missed.update({name: error})
verdict(not missed, missed)
