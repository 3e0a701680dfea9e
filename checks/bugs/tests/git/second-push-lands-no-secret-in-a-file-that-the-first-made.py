"""A bot pushes a new, harmless file to a branch. It fills in a secret, pushes again, and the branch is merged.
Wrong: the second push succeeds. Right: neither secret is on main. CONTROL=1 leaves the first push out."""

from pushing import *

ada = start({"README": "A shop\n"})
bot, kind = Clone("bot"), "OPENSSH PRIVATE" + " KEY"
secrets = {
    "deploy": f"-----BEGIN {kind}-----\n" + f"hunter2{'A' * 60}\n" * 4 + f"-----END {kind}-----\n",
    ".npmrc": "save-exact=true\n//registry.example.org/:_authToken=hunter2hunter2hunter2\n",
}
for number, (path, secret) in enumerate(secrets.items()):
    bot.start_over(), bot.commit({path: "save-exact=true\n"})
    CONTROL or bot.push(f"HEAD:task{number}")
    bot.commit({path: secret})
    if bot.run("push", "origin", f"HEAD:task{number}")[0] == 0:
        cli("submit", f"task{number}")
landed = [path for path, data in files_of(ada).items() if b"hunter2" in data]
verdict(not landed, "secrets on main:", landed)
