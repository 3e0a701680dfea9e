"""A proxy's password has an `@` and, later, a `#`, `/` or `?`, none of them escaped.
Right: no part of it is in what a command prints. `CONTROL=1` leaves the `@` out."""

from desk import *

create(up(), {"app.py": "text\n"})
url = os.environ.pop("OGV_URL").rpartition(":")[0] + f":{free_ports(1)[0]}"  # Nothing answers there, so the proxy is asked.
shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)
proxy, told = address(), []
for name in ("https_proxy", "no_proxy", "NO_PROXY"):
    os.environ.pop(name, None)
for end in "#/?":
    password = f"P{'a' if CONTROL else '@'}ssw0rdOfAda{end}1"
    done = execute("--url", url, "--timeout", "1", "ls", env={"HTTPS_PROXY": f"http://ada:{password}@{proxy}"})
    done.returncode or unset("the command has reached a node")
    told += [done.stderr] * ("ssw0rdofada" in (done.stdout + done.stderr).lower())
verdict(not told, *told)
