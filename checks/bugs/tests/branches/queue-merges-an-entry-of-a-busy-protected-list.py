"""`NEWS` is a list whose rule asks for an approval and no test. A branch changes `src`, and adds an entry. While the queue of `src`
tests it, another branch's entry is merged.
Wrong: the gate refuses the passing merge ("differs from its branch"). After three tests the branch is set aside.
Right: it is merged after one, as by 0.4.0. "Other files can change between a test and its merge" (queue.md).
`CONTROL=1` leaves `NEWS` unprotected."""

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({".ogvrules": "NEWS=all\n", "NEWS": "news\n", "src/a": "a\n"})
ada, bob = c.client("ada"), c.client("bob")
cli("protect", "src", "--test", "unit")
CONTROL or cli("protect", "NEWS")
ada.start_branch("fix")
on = ada.on("fix")
on.land(on.read("NEWS").append("fix\n"), on.read("src/a").append("b\n"), message="Fix")
bob.approve("fix")

meanwhile = f"""
import ogv
ada = ogv.connect({c.url()!r}, key="{ROOT}/ada.key")
count = ada.read("NEWS").total_lines
if count < 10:
    ada.start_branch("other")
    on = ada.on("other")
    on.land(on.read("NEWS").append(f"other {{count}}\\n"), message="Other")
    ada.with_key("{ROOT}/bob.key").approve("other")
    ada.submit("other")
"""
put("meanwhile.py", meanwhile)
allowed = [f"--allow-read={ROOT}/{name}" for name in ("meanwhile.py", "ada.key", "bob.key")]
done = cli("queue", "src", "--once", "--as", "unit", *allowed, "--", sys.executable, ROOT / "meanwhile.py")
done["failed"] and unset(done)
verdict("fix\n" in c.cat("NEWS"), done["waiting"], c.cat("NEWS"))
