"""An agent moves `.env.example` to `.env`, fills in a token and pushes. It does the same with an ignored file, and a program does
both by a move and a write.
Wrong: the secrets land, as they are in no new file. Right: none is in the tree. CONTROL=1 has the pushes copy the examples."""

from pushing import *

EXAMPLES = {".env": ".env.example", "local.yml": "local.example.yml"}
text = lambda path, secret: "".join(f"{path[-3:]}_setting_{n}: default\n" for n in range(20)) + f"password: {secret}\n"
ada = start({".gitignore": "local.yml\n"} | {example: text(path, "") for path, example in EXAMPLES.items()})
bot, statuses = Clone("bot"), []
for path, example in EXAMPLES.items():
    bot("reset", "-q", "--hard", "origin/main")
    CONTROL or (bot.dir / example).unlink()
    bot.commit({path: text(path, "hunter2")}, message="Set up")
    statuses.append(bot.run("push", "origin", "HEAD:main")[0])
    try:
        file = ada.read(example)
        ada.land(file.write(text(path, "hunter2")), file.move(path), message="Set up")
    except ogv.Error as error:
        statuses.append(error.code)
landed = [path for path, data in files_of(ada).items() if b"hunter2" in data]
verdict(not landed, f"the pushes gave {statuses}; main has the secret in", landed)
