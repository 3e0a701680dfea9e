# Input: a lead agent with `--can-grant` grants a worker. Someone runs `key revoke --sponsor lead`.
# The bug was: it exits 0 with "Revoked 0 agents of lead", and the worker goes on writing. `key list --sponsor lead` is empty.
# Right: the worker is stopped, or the command fails and says that a sponsor is a person.
from clusterlab import *

c = Cluster(*ONE)
at = ("--url", c.url())
lead = c.key("lead", "--agent", "--can-grant")
c.key("worker", "--agent", "--key", lead)
status, answer = run("key", "revoke", "--sponsor", "admin" if CONTROL else "lead", *at)
put(f"{ROOT}/work/a", "text\n")
write = run("import", f"{ROOT}/work", "--key", f"{ROOT}/worker.key", *at)[0]
verdict(
    status != 0 or write != 0,
    f"the revocation exits {status} and lists {len(answer.get('revoked', []))} keys; the worker's write then exits {write}",
)
