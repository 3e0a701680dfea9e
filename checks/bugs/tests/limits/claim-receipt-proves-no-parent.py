"""Input: a key that may write only `docs` saves a claim. Its receipt is sealed for BLAKE3(key = its grant, the claim's id).
It then sends an empty operation that has that hash as a parent, with that receipt.
The bug was: admission believes the receipt, and saves an operation whose parent does not exist. From then on `verify` fails,
and every backup that is exported is refused by `replay` and by `--restore`. History is never erased, so that is for good.
Right: the operation is refused with `missing_parents`, and backups can be restored."""

from guards import *

cluster = Cluster()
agent = cluster.key("agent", "--agent", "--write", "docs")
wire = Wire(agent)
first = agent.sign(claim(create("docs/a", "text\n")))
receipt = wire.submit(first)
assert receipt and agent.offer(step(bytes.fromhex(first["id"]), PUBLISH)), wire.last
assert run("verify")[0] == 0
is_saved = bool(
    wire.submit(
        agent.sign(edits(), parents=[blake3(bytes.fromhex(first["id"]), key=agent.grant).digest()]), [receipt]
    )
)

cli("bundle", "export", f"{ROOT}/backup")
verified = run("verify")
atexit.register(run, "cluster", "down", f"{ROOT}/copy")
restored = run(
    "cluster", "up", f"{ROOT}/copy", "--nodes", "1", "--regions", "1", "--restore", f"{ROOT}/backup"
)
verdict(
    verified[0] == restored[0] == 0, f"saved: {is_saved}; verify: {verified[::2]}; restore: {restored[::2]}"
)
