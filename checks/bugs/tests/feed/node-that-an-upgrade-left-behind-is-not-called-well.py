# Known issue: If an upgrade misses a leaf, that gets no more packs, and passes every health check. Compare the releases in `cluster status`. [wrong answer]
"""A leaf that was missed in an upgrade, and that no node feeds any more, does not pass for well.

Harm: wrong answer (of the health checks), and then a broken promise.
Promise: docs/operating.md. `ready` means "The node serves, and has all that it should". `cluster status --check` and `/healthz`
are what scripts and probes go by, and deploy/alerts.yml has no rule on `ogv_release`.
Steps: three regions are upgraded in turn, but the restart of the leaf east-2 is missed. Files land afterwards. `cluster upgrade` runs.
Wrong: east-2 never gets another pack. Yet it stays `ready` with a lag of 0 and no alarm, `/healthz` gives 200, and both
`cluster status --check` and `cluster upgrade` succeed. Meanwhile every `ogv protect` and `verify --every-region` fails.
Right: within 45 s, `--check` fails or east-2's `/healthz` does. Or those two commands work.
Cause: `Status::own` (crates/node/src/health/status.rs) takes a leaf's lag from what its own feed has told it, and nothing raises
an alarm on a leaf that has no feed. `status::run` (crates/cli/src/commands/cluster/status.rs) compares neither cuts nor releases.
CONTROL=1 restarts east-2 with its region.
"""

from storelab import *

NEW = {"OGV_TEST_NEXT_RELEASE": "1"}
c = Cluster()
c.add("east-2")
c.wait_ready() or unset("the leaf did not start")
let_seats_meet()
cli("cluster", "rebalance", c.dir)
for region in (["east-1", "east-2"] if CONTROL else ["east-1"], ["north-1"], ["west-1"]):
    c.kill(*region)
    c.env |= dict.fromkeys(region, NEW)
    c.start(*region)
    c.wait_ready() or unset("a region did not start")
new = lambda *args: run(*args, "--url", c.url("west-1"), "--timeout", "10", env=NEW)
for name in map(str, range(10)):
    put(f"files-{name}/{name}", "text\n")
    new("import", f"files-{name}")[0] and unset("a file did not land")
last_step = run("cluster", "upgrade", c.dir, env=NEW)

failed = [it for it in (new("protect", "0"), new("verify", "--every-region")) if it[0]]
is_noticed = lambda: run("cluster", "status", c.dir, "--check", env=NEW)[0] or c.page("east-2", "healthz")[0] != 200
if not failed or until(is_noticed, 45, 1):
    verdict(True)
shown = {name: c.metrics("east-2")[name] for name in ("serving", "recovering", "alarms", "lag_packs")}
verdict(False, f"`--check` and /healthz pass, east-2 has {shown}, `cluster upgrade` gave {last_step}, and these fail:", *failed)
